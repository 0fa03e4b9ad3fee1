# After a site was lost, one restart of a ledger process stopped all payments

**Found by** independent testing on real processes.

**How it showed.** One replica of three and one pinned watch of two were gone. A second replica restarted, and nothing more was paid, even once the site was replaced. `status` said that three running replicas had no majority, and advised `doubts resume --force`, which put 2,888 unsent payouts in doubt.

**Cause.** The restart made the shard cold, and a cold shard needed the marks of every watch.

**Fix.** After 5 s, [the board's mark](../marks-on-the-board.md#doing-without-a-watch) stands in for one watch. `status` no longer says that a shard with a leader lacks a majority, and says what `--force` costs.

**Cost.** A rollback to within the last lease goes unnoticed if the one watch that saw further is lost too.

**Test.** `BoardMarkTest.oneLostWatchKeepsNoColdShardWaiting`, `theBoardStandsInForNoSecondWatch`; `AdviceTest.aShardThatHasALeaderAndWaitsIsNotSaidToLackAMajority`. The simulator's steward forces a resumption only once every watch has lost a disk.
