# A return was told of, and then lost with no notice

**Found by** a tester, with `return-told-in-a-board-outage-is-lost-unnoticed`. While the board was down, `returned` exited 3, and yet the feed and the look-up said `returned`. After a restore the statement said `paid`, and nothing asked a person to look.

**Cause.** A resumed shard knows that it has lost a return only from the count in the board's mark. The reply to the return waited for that count, and no reader did.

**Fix.** Every way of reading a return waits for it too: outcomes, facts, both lists of returns, and the list for `reconcile`. If no block comes, that payment's outcome is `unknown`, and the lists get no answer. An undo need not wait, since every return from before a rollback is in doubt anyway.

**Not taken:** a count in the watches' marks. It changes what other parties' programs store, and readers would have to wait for the watches just the same.

**Cost.** A read just after a return waits for one block. While the board is down, a lane's facts wait behind an uncounted return, and a new leader calls every returned payment `unknown`.

**Left.** The log does not list a payout that it has as returned while the ledger says paid, as after a `--returns-recorded` that came too early.

**Test.** `UncountedReturnsTest`.
