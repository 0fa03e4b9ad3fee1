# A steady load could keep a long list out for ever

**Found by** a review of the project's records. It was shown in unit tests only.

**Cause.** A queue took a list only if all of it fitted. Short lists filled each gap, so there was never room for a long one. The gateway's queue of bulk lists had the same rule.

**Fix.** A queue that is not full also takes a list that does not fit, if it is longer than every list that waits. So it has the same chance on each try as a short one. The gateway's takes any list while it is not full.

**A fix that failed.** Taking any list at the log while the queue was not full let a third list of 10,000 in behind two others, which two tests of the bound rightly forbid.

**Not taken.** Keeping a place for the oldest refusal. A retry carries nothing that says who it is, and clients regroup their items.

**What remains.** Overload is still not served in order, which no page promises. A long list that is marked instant still needs room for all of it at a gateway, whose limit guards its heap.

**Cost.** A queue can be over its bound by one list.

**Test.** `StageTest.aSteadyLoadOfLightJobsDoesNotKeepAHeavyOneOut` and `PaymentsUnderWayTest`.
