# A shard with slow disks made grants that were too old to use

**Found by** the promise check's plan `slow-disks`.

**How it showed.** With syncs of 2 s on most of a shard's disks, one payment waited for 45 s. No answer was wrong.

**Cause.** A grant could be used for 4 s from when its claim left. In the simulator such a shard took over 4 s for about three in ten of its slow answers, and 6.0 s at worst, where two syncs had been expected. The gateway gave each of those claims up, released it, and took its chance again.

**Fix.** A grant lives 6.5 s, and its transfer has 3 s to leave in place of 5. Their sum is still under the 10 s that a ruling waits. Counting the grant's age from when the leader applied it was turned down: a later leader may have applied it sooner, and it is that one's count which a ruling goes by.

**Cost.** A transfer that waits over 3 s for its turn or its connection is withdrawn, and claimed again. A caller waits 2.5 s longer to hear that a busy leader has not answered.

**Test.** `SlowDisksTest.aShardWhoseSyncsAllTakeTheLongestGrantsEachClaimWhileItMayStillBeUsed`. The plan passes too, but ran on a machine too busy for its waits to show the gain: the worst was 22 s around the ledger's fault, and 21 s with none.
