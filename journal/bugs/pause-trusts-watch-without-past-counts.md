# `pause` said that a watch could answer demands, though it lacked the log's past counts

**Found by** a second reading of [demands that name a seal](../naming-a-seal.md), beside the rule that watches may be upgraded after the log.

**How it showed.** With the log upgraded and every watch on 0.2.1, `pause` exited 0. Had the log then stayed off for a demand deadline, any board account could have named a recent seal and taken the bond.

**Cause.** `pause` asked only for the sealed windows. An older watch keeps no past counts, and one that was upgraded late keeps them only from then on.

**Fix.** The log and each watch report `counts_from`. `pause` needs a watch whose number is no higher than the log's, or whose missing seals are too old to be named.

**Cost.** For up to 4 hours after a watch is upgraded later than the log, it does not count for `pause`. The board's status does not show the pledge, so that holds below level 4 too, where no seal can be named.

**Test.** `UpgradeTest.from021BesidePartiesAndWatchesThatUpgradeLater`. `from010WhoseBoardAndWatchesGoFirst` is its control.
