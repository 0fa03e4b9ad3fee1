# One restored disk overruled two newer ones

**Found by** independent testing of backup and restore.

**How it showed.** The newer disks of a rolled-back shard were put back for two replicas of three. The third led, the two halted, and 20 paid receipts could not be looked up.

**Cause.** The restored disk had seen a later election, so the roll call took its log for the newest.

**Fix.** A report now shows its eras ([backup-from-before-rollback-pays-twice](backup-from-before-rollback-pays-twice.md)) and its commit index, and `Histories` judges the round. An end that contradicts what another log has committed counts for nothing. Where both sides are committed, only a majority of the voters decides, and without one all wait and say why.

**Cost.** A group with no majority for either history waits for a person.

**Test.** `TwoHistoriesTest.twoDisksOfOneHistoryOutvoteALaterTermOfAnother`, `aLaterTermThatConfirmedNothingGivesWayToTheCommittedHistory` and `withNoMajorityForEitherHistoryTheGroupWaitsAndSaysWhy`.
