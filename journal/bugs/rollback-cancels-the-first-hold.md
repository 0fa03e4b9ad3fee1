# After a rollback, true rulings cancelled a sound hold

**Found by** independent testing of holds, on real processes.

**How it showed.** A hold, its release and a second hold waited through a rollback, and were ruled `not_executed` in that order. The first two were cancelled.

**Cause.** The second hold was still in doubt, and so counted as having taken the payment.

**Fix.** A hold waits while a later one in its way is in doubt.

**Second fix.** The later hold was still presented while in doubt, and won if that crossed its ruling, in 5 of 150 stories on real processes. A hold in doubt is now also judged behind the earlier ones, as if it were unsent.

**Cost.** That wait.

**Test.** `ChangedOutcomesTest.aHoldWaitsWhileARollbackCastsDoubtOnALaterOne` and `aHoldInDoubtIsNotPresentedAheadOfAnEarlierOne` fail without their fixes.
