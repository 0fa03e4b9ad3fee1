# After a rollback, a return that came after the backup read `paid`

**Found by** independent testing of the ledger's rollback guard.

**How it showed.** The feed ended with `returned` and the look-up said `paid`. The log sent a claw-back on that payment, and an undo gave no event.

**Cause.** The ledger's `paid` outweighed the log's own record. And the ledger listed no change for an undo of what it had forgotten.

**Fix.** While the log has more money back than the ledger, the payout reads `unknown`, so its followers wait. After a resumption, the first word of a person on a payment is listed as a change even if the ledger had the same.

**Still open.** [In a lane that has returns from 0.2.0](new-log-leader-erases-lost-return.md), a log replica compares its returns with the ledger the first time that it leads, for the undos that 0.2.0 never passed on. If that falls between the resumption and the person's word, it takes the lost return for undone. Gateways and watches have only the ledger's word.

**Cost.** After any undo, a look-up reads `unknown` for up to 2 s.

**Test.** `FeedTest.aReturnThatTheLedgerHasLostReadsUnknownUntilItIsUndone`; `ReturnsTest.theUndoOfAReturnThatARollbackLostIsListedOnce`. `FeedTest.soItDoesInALaneThatHasReturnsOfTheLastRelease` is expected to fail.
