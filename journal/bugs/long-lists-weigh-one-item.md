# A lane's leader admitted a list of 10,000 ids as one item

**Found by** a second reading of the fix for [a crowd of cancellations](cancel-collapse.md), which had no test of its own.

**How it showed.** The new test held the lane's quorum back while 100 callers cancelled 1,000 ids each. The leader took all 100,000 and refused none, where the manual allows 2,000 under way and 32,000 waiting. Long lists also shared the line that is kept for short look-ups. Only each node's door bounded them. This was seen in the log's rig, not on real processes.

**Cause.** `BoundedReads.ofList` read the first byte of a question as the list's length. That byte is the format's version, which is 1.

**Fix.** It reads the count that follows. Long look-ups, cancellations and resumptions now meet the bound that the manual gives, so a crowd of them gets 429 sooner.

**Test.** `CrowdedReadsTest.ofACrowdOfLongCancellationsSomeSucceedAndTheRestAreRefusedAndOtherWorkGoesOn`, which failed before the fix.
