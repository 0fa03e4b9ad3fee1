# A rejection after `pending` lost the bank's code

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The payout read `rejected`, with no code.

**Cause.** The code went to the ledger in a call of its own, which was made once.

**Fix.** It travels in the settlement's own command. Payouts and events have `bank_code`, for returns too. See [Parts of returns, and banks' codes](../returns-and-codes.md).

**Test.** `FeedTest.aRejectionAfterPendingKeepsTheBanksCodeWhoeverHearsOfIt` and `KeysTest.aRejectionKeepsItsCodeThoughTheLedgerWasOutOfReachWhenItCame`.
