# A copy that got its address back could vote away what its twin had confirmed

**Found by** the project's own notes on the safe restart, which listed it as a limit.

**How it showed.** In the test rig: two lagging replicas restarted after the twin's join had left their logs, and the first copy then helped one of them to win.

**Cause.** Joins that had been trimmed were kept in memory only.

**Fix.** The anchor that begins each log file, and each jump, carries every member's last join.
It was first thought that a candidate that never got the join could not tell. But it answered the twin's roll call, and now [keeps that on disk](../restart-evidence.md#a-twin-that-a-roll-call-admitted).

**Cost.** A few dozen bytes a member in each file, and one sync in each roll call.

**Test.** `LostDiskTest.aCandidateThatHasRestartedStillKnowsOfTheTwin`.
For a node that never got the join, `aNodeThatMissedTheTwinsJoinFormsNoQuorumWithTheFirstCopy`.
