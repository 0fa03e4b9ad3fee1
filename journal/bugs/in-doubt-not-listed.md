# Payouts needed a person by their look-up, and the list was empty

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** 106 payouts in doubt did so.

**Cause.** The log's poll of outcomes dropped the ledger's answer.

**Fix.** The look-up and the list read the same fact in the lane's book. A doubt is listed once it has lasted 50 s. See [Leaving a payout to a person](../needing-a-person.md).

**Test.** `NeedsPersonTest.aDoubtBehindItsBanksBacklogIsFoundPresentedAndListed`, in `log`.
