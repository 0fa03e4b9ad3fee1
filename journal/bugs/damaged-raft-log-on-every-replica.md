# A bad frame in the Raft log of every replica stops the group, and costs the bond

**Found by** damaging each kind of file in turn, after the fix for [damage at opening](damage-at-opening-costs-the-bond.md).

**How it showed.** All three replicas of a lane were killed under load, and one byte was flipped in each one's fullest `.wal` file. The lane had no leader from then on, and the operator was convicted.

**Cause.** A replica reads a file only as far as its first bad frame. Whichever is then elected halts, since its state holds commands that its log has lost. That is more than the one lost disk in three that a group is built for.

**Fix.** An old frame could not simply be passed over, since it may have changed the members. So after each persist, a replica adds to its next frame a summary of the log through the persisted index.
At start it reads on past a bad frame, and begins its log at the first summary that covers all that the frame can have held. That is the log which trimming would have left, so nothing confirmed is at risk.

With newer bad frames, the group went on in silence without what it had confirmed. The frames after the damage still say how far the log was committed. So a replica now ends no roll call until some log reaches that far,
or a person runs `recover --force`.

**What failed.** A summary after every persist, even with no new command, put the commit of an empty term on disk, and such a replica then halted where it had given way to another history.
A board on Raft writes none: its history is told by its old entries. A new file at each persist was not tried, since the log that is kept for an absent member is counted in files.

**The rest of the fix.** A bad last frame looked like a torn write, and newer frames that were bad in different places were all dropped. A note of the log's end now shows the first,
and peers [fill each other's holes](../restart-evidence.md). That entry also argues what no fix can reach.

**Cost.** A few hundred bytes every 10 s, and one more sync as a group falls idle. Earlier releases ignore the summary.

**Test.** `LostDiskTest.aGroupWhoseLogsAllHaveOneOldBadFrameStartsAgain`, `aGroupWhoseBadFrameIsNewerThanItsDurableStateWaitsForAPerson`, `aGroupWhoseLastWriteIsDamagedEverywhereWaitsForAPerson`
and `logsThatAreDamagedInDifferentPlacesMendEachOther`; `GroupLogTest.onlyABadFrameThatTheMachineHasPersistedIsPassedOver` and `aChangeOfMembersInABadFrameStillStands`.
