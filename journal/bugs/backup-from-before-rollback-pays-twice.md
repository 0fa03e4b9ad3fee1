# A replica from before a rollback joined its shard with other contents, and paid twice

**Found by** independent testing of backup and restore.

**How it showed.** A shard was restored from Monday's backups and resumed. One replica was later restored from Tuesday's. It became ready, led, and the bank executed 20 of 20 receipts again.

**Cause.** A group that starts from old disks uses its terms and indexes a second time, and Raft compares nothing else.

**Fix.** Each leader puts a random name for its era in its first entry. `Position` carries it, and an `Anchor` keeps the last 512. A follower whose committed entries are of another era halts, and an uncommitted end of another era is cut off. A vote is refused to a log that lacks what the voter has committed, and the restart mark names the era.

The role's files could also carry the lost history past the log. So state is replaced by a peer's if its log is gone, is cut back below it, or cannot vouch for it at a jump. A node lends its files only once it is admitted.

A counter that `restore` raises would have missed snapshots, which no command touches. Skipping terms at a cold start would still have left nothing to compare once the log is trimmed.

**Wrong turns.** The names were first drawn from the world's shared random source. That shifted every seeded run, and in one case of `PlacementTest.aSlowLeaderHandsOverWithinItsSite` the slow leader then handed over to another site. They now come from the seed that each Raft node already draws. The placement rule was not changed, so it can still choose that way.

**Cost.** The log and its messages gain trailing fields and one kind of entry, so 0.2.0 cannot read a log written since. Old logs open as they are. A board that still runs on Raft names no eras, since its parties upgrade one at a time. A node that has lost only its log now copies the state too. [Two histories that 0.2.0 wrote alone](two-histories-of-020.md) are told apart otherwise. Disks that are [over 512 elections apart](../restart-evidence.md#disks-too-far-apart) count as rivals.

**Test.** `TwoHistoriesTest.aDiskOfTheLostHistoryNeverJoinsTheGroup` and `aStateOfTheLostHistoryIsReplacedIfItsLogIsGone`; `oneDiskThatIsTooManyElectionsAheadToCompareOverrulesNoMajority`.
