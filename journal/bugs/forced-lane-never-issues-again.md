# A lane that is forced back to before a change of windows never issues again (open)

**Found by** a review of the project's records, which proposed rebuilding the lane from a watch.

**Cause.** The lane sees that the board is ahead of it, and stops.

**Why that fix would be worse.** A watch has the sealed leaves and bodies, which would give the lane its tree and counts back. It has no ids: those are in the bodies, which only the
worker's passbook opens, and the log cannot derive a passbook from a tag. Nor has it the bars, or which payouts were asked for. A rebuilt lane would give a repeated id a second slot, and so pay it twice,
and would pay an id that it had reported `barred`. Matching a repeat by its commitment catches only one with the very same content. Even windows that were all void may have
held bars. Safe recovery needs the ids and bars in the sealed history, which is a new format, and would not help what is sealed already.

So the lane stays stopped. It takes a forced recovery after a majority has lost its disks.

**Test.** `ClonedLaneTest.aLaneThatIsForcedBackToBeforeAChangeOfWindowsIssuesAgain`, which is expected to fail.
