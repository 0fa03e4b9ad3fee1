# `reconcile` recorded a good payment as returned, for its payee's name

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The payee's name began with "Storn", and the payout became `returned`.

**Cause.** A line with no account cannot be opened, so a word for a return was taken on trust.

**Fix.** Words can only stop a return from being recorded, and a payee's name is not read as the bank's word. See [The entry on reconciling](../reconciling.md#only-an-amount-that-came-in-changes-the-ledger).

**Test.** `ReconciliationTest.aPayeesNameIsNoWordOfTheBanks` and `noWordsRecordAReturn`.
