# Replicas that missed their removal formed a group with an old disk

**Found by** reading the code.

**How it showed.** In the test rig: two removed replicas and a restored voter closed a roll call among themselves, while the real voters were slow to answer.

**Cause.** A round ended as soon as the voters that the disk knew had answered.

**Fix.** A round also waits for every listed node, until that has been silent for 1 s. Its answer then brings the newer voters. If none of the newer voters is listed or running, three old disks look like a whole group, so the board now
[records each change of members](../restart-evidence.md#replaced-replicas), and the roll call asks it.

**Cost.** A cold start takes 1 s longer while a listed node without a vote is down, or the board is. A change of members needs the board.

**Test.** `OperatorTest.replicasThatMissedTheirRemovalFormNoGroupWithAnOldDisk`.
For newer voters that stay silent, `replacedReplicasFormNoGroupWhileTheNewVotersStaySilent`, `replacedReplicasThatCouldAskNobodyHaltOnceTheBoardAnswers` and `aChangeOfMembersFinishesOnlyOnceTheBoardHasIt`.
