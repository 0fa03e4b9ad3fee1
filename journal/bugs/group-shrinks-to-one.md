# `member remove` took a shard down to one voter

**Found by** independent testing of the operator's tools.

**How it showed.** Two removals exited 0, and left one disk.

**Cause.** Only the last voter was protected.

**Fix.** The leader refuses a removal that would leave fewer than three voters.

**Cost.** In a group of three, add before you remove.

**Test.** `OperatorTest.aLoneNodeGrowsIntoAGroupThatNeverShrinksBelowThree`.
