# After a rollback of the ledger, a new log leader turned a returned payment into `paid`

**Found by** independent testing of the recent fixes to payments.

**How it showed.** The lane's leader restarted before a person had recorded the lost return again. The feed said `paid`, and a waiting claw-back was executed.

**Cause.** Each replica compares its returns with the ledger when it first leads, for [the undos that 0.2.0 never passed on](undo-of-020-stays-returned.md). It did so even in a lane that 0.2.0 had never run.

**Fix.** A new book starts with nothing to compare. Only a book or a note of format version 2 asks for it. At first only a note that followed `paid` did, which a second reader caught.

That left a lane with one such return comparing all of them. So the book now marks each return that it hears of after the upgrade, and compares only the rest. The upgraded ledger lists every return that it has, so the rest are those that it already lacked at the upgrade. Of these, one that a rollback under 0.2.0 lost, and that nobody recorded again, cannot be told from an undone one.

**Cost.** An empty record in the book for each return.

**Test.** `FeedTest.suchAReturnOutlastsAReplicasFirstLead`. `anUndoThatTheLedgerListsNoChangeForIsFoundAndGetsItsEvent` had the same steps and the opposite result, and now logs its return as 0.2.0 did. `soItDoesInALaneThatHasReturnsOfTheLastRelease` and the test after it hold the rest.
For a return that was lost under 0.2.0, `FeedTest.andOneThatARollbackLostBeforeTheUpgrade` is expected to fail.
