# After a rollback, a return that came after the backup read `paid`

**Found by** independent testing of the ledger's rollback guard.

**How it showed.** The feed ended with `returned` and the look-up said `paid`. The log sent a claw-back on that payment, and an undo gave no event.

**Cause.** The ledger's `paid` outweighed the log's own record. And the ledger listed no change for an undo of what it had forgotten.

**Fix.** While the log has more money back than the ledger, the payout reads `unknown`, so its followers wait. After a resumption, the first word of a person on a payment is listed as a change even if the ledger had the same.

**Mended later.** A replica that first led between the resumption and the person's word [took the lost return for undone](new-log-leader-erases-lost-return.md).

**Mended later again.** A watch had only the ledger's word, and signed `paid`. The board now [counts a shard's returns](../marks-on-the-board.md#returns). If a resumed shard has lost any, it tells watches `unknown` of its earlier payments until a person has recorded those again.

**Mended a third time.** Only watches were told so, and a gateway that was asked directly still said `paid`. The exception was meant to spare the log, which "sees for itself which return is missing". That was a wrong guess too: the log lacks a return that it had not read before the rollback. Now the ledger gives every caller the same report. A bank's list has such a payment as `in_doubt`, with a field by which `reconcile` still knows that it was executed, since a statement is where the lost return is found. A slot that a person has freed since had no payment to come back, so it reads `paid` once it is.

**Mended last.** `/v1/returns` and `/v1/returns/changes` left the lost return out and answered 200, because each fix had put the doubt into the report of one payment, and a list of returns has no row for a payment that reads paid. A shard's page now says that it may lack some, and a gateway then answers 503. A field in the answer was the other choice, but programs that already read the lists would have passed over it. No command reads them, so `returned` and `reconcile --record` work meanwhile.

**Cost.** After any undo, a look-up reads `unknown` for up to 2 s. After a rollback that lost returns, every earlier payment of the shard reads `unknown`, and its claw-backs wait, until a person gives `--returns-recorded`.

**Test.** `FeedTest.aReturnThatTheLedgerHasLostReadsUnknownUntilItIsUndone`; `ReturnsTest.theUndoOfAReturnThatARollbackLostIsListedOnce`. `FeedTest.soItDoesInALaneThatHasReturnsOfTheLastRelease` holds the later fix, `LostReturnsTest` the next two, and `RollbackTest.aSiteOnOldSnapshotsPaysNothingAgainAndCallsNoReturnedPaymentPaid` the last.
