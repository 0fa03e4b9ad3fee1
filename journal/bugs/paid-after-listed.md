# Payouts were paid after they were listed for a person as not sent

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** 63 of 2,626 were.

**Cause.** The list went by a payout's age, while a gateway could still hold it.

**Fix.** Each trip ends at the age limit. The log stops the payout, waits 50 s, asks the ledger, and only then lists it. See [Leaving a payout to a person](../needing-a-person.md).

**Test.** `NeedsPersonTest.aPayoutThatAGatewayStillHasInItsQueueIsNotListedAsUnsent` and `noTryAndNoRepeatSendsAPayoutAfterItsAgeLimit`, in `log`.
