# A cancellation in doubt was never finished for what was uncleared or frozen

**Found by** independent testing of the brakes, on real processes.

**How it showed.** Three ids were answered `in_doubt` while the ledger restarted: one over a limit, one in an open batch and one frozen. All still read `not_sent` 70 s later.

**Cause.** Only `Checking` repeated a cancellation. It rests in a freeze, and sees no uncleared payout.

**Fix.** Every 10 s the leader looks for such payouts, and cancels them again.

**Cost.** That reads each unfinished page of the book.

**Test.** `CancelledDoubtsTest.aCancellationIsFinishedInAFreezeAndInAnOpenBatch` fails without the fix.
