# A ledger restored from backups of 0.1.0 paid again beside watches that had lost their marks

**Found by** independent testing of the operator's tools.

**How it showed.** The payment side restored its ledger from the backups that it took before the upgrade, and started its watches empty or from their own backups. The shard served at once, and 20 of 20 receipts were paid twice.

**Cause.** A state that has never been witnessed takes a watch with no mark for a new one. That is right for the first start after the upgrade, and such a backup looks just like it.

**Fix.** `restore --force` leaves a file in a ledger node's data directory. A leader that has it, and whose state has never been witnessed, records in the log that it has. From then on, whoever leads, the shard needs marks or `doubts resume --force`.

**Not covered.** A file-system snapshot from before the first witness, put back while every pinned watch loses its disk. That is a case of [the watches going back too](ledger-and-watches-go-back-together.md).

**Cost.** None beyond the resumption that any forced restore needs.

**Test.** `RollbackTest.aBackupFromBeforeTheFirstWitnessTakesNoEmptyWatchForANewOne`.
