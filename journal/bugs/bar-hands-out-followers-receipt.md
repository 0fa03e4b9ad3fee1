# After a resumption, a look-up gave the whole receipt of a claw-back that had never been sent

**Found by** independent testing of the core under load and faults.

**How it showed.** The claw-back's `ref` was never paid. Once a person had ruled `not_executed`, its receipt was presented to a gateway, and took money that was never paid.

**Cause.** The log took `in_doubt` for proof that a gateway had had the receipt. A barred slot reads so too.

**Fix.** A follower in doubt keeps the private part of its receipt back. The log carries it itself, and it can be cancelled by id.

**Cost.** None.

**Test.** `FollowingRefsTest.aClawBackThatARollbackHasPutInDoubtKeepsItsReceipt`.
