# An undo, and a return after it, had no event

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The feed told only of a payout's first return.

**Cause.** The log found returns by reading all of them, and so could not see a change.

**Fix.** The ledger numbers its changes to returns, and the log follows them from a replicated cursor. See [Parts of returns, and banks' codes](../returns-and-codes.md).

**Test.** `FeedTest.everyChangeToWhatCameBackHasOneEventThroughAChangeOfLeader`.
