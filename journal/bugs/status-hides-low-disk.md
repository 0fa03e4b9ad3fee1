# `status` did not say that a lane was short of disk

**Found by** independent testing, with 1 GiB left on the log's disk.

**How it showed.** Every decision was answered `disk_low`. `status` said only that the lane had no window, and suggested `tallyway resume`.

**Cause.** Only the lane's rule for windows read the free space. No node's health mentioned it.

**Fix.** Every node that stores data reports a disk that is below its reserve, and `status` tells a lane with such a node to make room.

**Cost.** `status` also asks for attention when a board, ledger or watch node has under 2 GiB free.

**Test.** `AdviceTest.aLaneThatIsShortOfDiskIsToldToMakeRoom`.
