# After a rollback, a return that came after the backup read `paid`

**Found by** independent testing of the ledger's rollback guard.

**How it showed.** The feed ended with `returned` and the look-up said `paid`. The log sent a claw-back on that payment, and an undo gave no event.

**Cause.** The ledger's `paid` outweighed the log's own record. And the ledger listed no change for an undo of what it had forgotten.

**Fix.** While the log has more money back than the ledger, the payout reads `unknown`, so its followers wait. After a resumption, the first word of a person on a payment is listed as a change even if the ledger had the same.

**Mended later.** A replica that first led between the resumption and the person's word [took the lost return for undone](new-log-leader-erases-lost-return.md).

**Mended later again.** A watch had only the ledger's word, and signed `paid`. The board now [counts a shard's returns](../marks-on-the-board.md#returns). If a resumed shard has lost any, it tells watches `unknown` of its earlier payments until a person has recorded those again.

**What remains.** A gateway that is asked directly still repeats what the ledger holds. `status` says that returns are missing.

**Cost.** After any undo, a look-up reads `unknown` for up to 2 s.

**Test.** `FeedTest.aReturnThatTheLedgerHasLostReadsUnknownUntilItIsUndone`; `ReturnsTest.theUndoOfAReturnThatARollbackLostIsListedOnce`. `FeedTest.soItDoesInALaneThatHasReturnsOfTheLastRelease` holds the later fix, and `LostReturnsTest` the last.
