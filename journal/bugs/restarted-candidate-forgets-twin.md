# A copy that got its address back could vote away what its twin had confirmed

**Found by** the project's own notes on the safe restart, which listed it as a limit.

**How it showed.** In the test rig: two lagging replicas restarted after the twin's join had left their logs, and the first copy then helped one of them to win.

**Cause.** Joins that had been trimmed were kept in memory only.

**Fix.** The anchor that begins each log file, and each jump, carries every member's last join. A candidate that never got the join still cannot tell, and nothing that it holds could show it.

**Cost.** A few dozen bytes a member in each file.

**Test.** `LostDiskTest.aCandidateThatHasRestartedStillKnowsOfTheTwin`.
For a candidate that never got the join, `LostDiskTest.aCandidateThatMissedTheTwinsJoinCannotWinWithTheFirstCopy` is expected to fail. It takes a twin that a roll call admitted: a join that admits one is in too many logs for such a candidate to win.
