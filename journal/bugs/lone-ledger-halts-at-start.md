# A shard of one replica could halt as it started

**Found by** `FrozenDataTest`, on a busy machine.

**How it showed.** `tallyway up` failed, with a `NullPointerException` in the ledger's log.

**Cause.** The replica starts on its loop while the ledger's constructor still runs on another thread. A lone replica can serve in its first task, and told a listener whose parts did not exist yet.

**Fix.** The listener sets aside what it hears before the constructor has ended, and then catches up with the replica's state.

**Cost.** None.

**Test.** `FounderTest.aReplicaThatLeadsBeforeItsLedgerIsPutTogetherFoundsItsShard`.
