# A resumed shard sent an old attempt again

**Found by** independent testing of restores at a bank with keys. The simulator had met it earlier, and its steward had been taught to settle such attempts.

**How it showed.** After `doubts resume`, receipts that had been paid under a later attempt were paid again, and cancelled ones were paid.

**Cause.** The bar covered only free slots. An attempt that the copy held could be shared and resent, or end the slot as rejected, though it had been released and followed by another.

**Fix.** Under the bar an attempt is not shared, and its rejection ends only the attempt. It is listed as forgotten. A person's word on the slot, or the bank's statement, ends it or lifts the bar. These are new commands, so the logs of 0.2.0 replay as before, and no order to resume can slip between a leader's check and the entry. `Steward.isOvertaken` is gone.

**A first try** kept listing the attempt under its own number. At a bank with keys nobody may rule on that for hours, and two simulated runs never finished.

**Cost.** Such a claim needs a person.

**Test.** `RollbackTest.anAttemptThatWasHeldInTheCopyIsNeitherSentAgainNorCalledRejected`.
