# A bad frame in the Raft log of every replica stops the group, and costs the bond (open)

**Found by** damaging each kind of file in turn, after the fix for [damage at opening](damage-at-opening-costs-the-bond.md).

**How it showed.** All three replicas of a lane were killed under load, and one byte was flipped in each one's fullest `.wal` file. The lane had no leader from then on, and the operator was convicted.

**Cause.** A replica reads a file only as far as its first bad frame. Whichever is then elected halts, since its state holds commands that its log has lost. That is more than the one lost disk in three that a group is built for.

**Why it is open.** No code was tried.

- A frame that is bad on every replica, and newer than their durable state, is lost. It may hold receipts, so no fix is possible there.
- An older frame cannot simply be passed over, since it may have changed the members. That needs a summary of the log at each durable point. A new file at each would give one, but the log that is kept for an absent member is counted in files, and would last 21 minutes.
- Frames that are bad in different places could be fetched from peers. Replicas cut their frames differently, so that needs a new exchange of entries before the roll call.

**Test.** `LostDiskTest.aGroupWhoseLogsAllHaveOneOldBadFrameStartsAgain` is expected to fail.
