# A lane that is forced back to before a change of windows never issues again (open)

**Found by** a review of the project's records, which proposed rebuilding the lane from a watch.

**Cause.** The lane sees that the board is ahead of it, and stops.

**Why that fix would be worse.** A watch has the sealed leaves and bodies, which would give the lane its tree and counts back. It has no ids: those are in the bodies, which only the
worker's passbook opens, and the log cannot derive a passbook from a tag. Nor has it the bars, or which payouts were asked for. A rebuilt lane would give a repeated id a second slot, and so pay it twice,
and would pay an id that it had reported `barred`. Matching a repeat by its commitment catches only one with the very same content. Even windows that were all void may have
held bars. Safe recovery needs the ids and bars in the sealed history, which is a new format, and would not help what is sealed already.

**No other rule can do it.** Take two pasts that differ only in whether the missed windows saw id X barred. A bar takes no slot, so the board, the watches and the surviving disk hold the same bytes in both.
A lane that issues X in one issues it in the other, and pays what the payer was told never would be. That holds for every id that the disk does not know, so the lane may issue none.
Nor may another lane take over its ids, since that one would know no more.

So the lane stays stopped. It takes a forced recovery after a majority has lost its disks.

**Test.** `ClonedLaneTest.aLaneThatIsForcedBackToBeforeAChangeOfWindowsIssuesAgain`, which is expected to fail.
