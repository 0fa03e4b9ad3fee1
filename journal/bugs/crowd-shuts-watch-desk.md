# One burst from a crowd shut every worker out of a watch's demand desk

**Found by** independent testing of the watches.

**How it showed.** 4,096 callers sent 16 demands each. For half an hour every other caller was told to retry.

**Cause.** A caller kept its place until all its demands were filed.

**Fix.** At a full desk, the caller that was served last gives way to one that was served longer ago, or never (`Callers`). The desk remembers the
last turn of 65,536 callers, so sending again wins no place back.

**Cost.** An evicted caller must send its demands again, as it does anyway to follow them.

**Test.** `DemandDeskTest.aCrowdThatFillsTheDeskAndKeepsSendingLeavesAWorkerEveryTurn`.
