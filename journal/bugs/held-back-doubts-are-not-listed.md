# After a rollback, `doubts` lacked what the log held back

**Found by** independent testing of restores.

**How it showed.** A claw-back that waited for its `ref`, or a payout that was too old, read `in_doubt`. `/v1/doubts` did not list it.

**Cause.** The ledger cannot tell which barred slots have receipts, so it listed only those that were presented.

**Fix.** Every 5 s the leader names its lasting doubts to `/v1/payments/follow`. The shard's leader keeps those that are barred in memory, and lists them.

**Not taken.** Presenting them, or their cancellation. Either could cross a ruling, and pay or cancel what should wait.

**Cost.** One more call for each 2,048 lasting doubts, in which a gateway may ask their bank. Such a line has no bank or age, is missing for some seconds after an election, and is not in the ledger's metric.

**Tests.** `ChangedOutcomesTest.theLedgerIsToldOfADoubtThatTheLogHoldsBack`, and the ledger's `RollbackTest.aBarredSlotThatTheLogAsksAfterIsListedOnceUntilItsRuling`.
