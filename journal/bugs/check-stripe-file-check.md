# `payout --check` called every Stripe account an error

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It did so for each `acct_…` on a machine without the bank's files.

**Cause.** It held accounts to the usual form when it lacked the bank's.

**Fix.** It holds them to a bank's form only if the machine has that form.

**Test.** `PipelineTest.aCheckHoldsAnAccountOnlyToAFormThatItKnows`.
