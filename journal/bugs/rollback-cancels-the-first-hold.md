# After a rollback, true rulings cancelled a sound hold

**Found by** independent testing of holds, on real processes.

**How it showed.** A hold, its release and a second hold waited through a rollback, and were ruled `not_executed` in that order. The first two were cancelled.

**Cause.** The second hold was still in doubt, and so counted as having taken the payment.

**Fix.** A hold waits while a later one in its way is in doubt.

**What is left.** The later hold is still presented while in doubt, so by reading it can win if that crosses its ruling.

**Cost.** That wait.

**Test.** `ChangedOutcomesTest.aHoldWaitsWhileARollbackCastsDoubtOnALaterOne` fails without the fix.
