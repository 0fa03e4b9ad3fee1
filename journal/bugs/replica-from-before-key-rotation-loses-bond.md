# A replica without the new signing key led, and missed the seals

**Found by** independent testing of backup and restore.

**How it showed.** A snapshot from before `key rotate` caught up, got the lead in a rolling restart, and the bond was lost. `status` had found nothing wrong.

**Cause.** It could not sign its bid, so no window closed, and nothing moved the lead.

**Fix.** A replica says that it is unfit while it lacks the key of an open window or of the next ([stalled-disk-slashes-the-operator](stalled-disk-slashes-the-operator.md)). It still votes and checks seals.

**Cost.** None.

**Test.** `VotersTest.aReplicaWithoutTheNewestKeySaysThatItCannotLead` and `FitnessTest.anUnfitLeaderHandsOverToTheOneVoterThatIsFit`.
