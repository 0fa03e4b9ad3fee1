# A return that a resumption had put in doubt was on no list for a person

**Found by** independent testing of the core, in a recorded run with rollbacks.

**How it showed.** The payment read `in_doubt`, and was in neither `doubts` nor the log's lists. Only `doubts settle --statement` and `reconcile` named it, and only if their statement had the payment.

**Cause.** The list of doubts held claims, and this claim had ended.

**Fix.** A person's list now has these returns, marked `came_back`, and `doubts` names their remedy. They count in the gauge of doubts, so its alert fires. A gateway's sweep does not get them.

**Cost.** After a rollback, a replica reads its returns once, and keeps those in doubt in memory.

**Test.** `ReturnsTest.suchAReturnIsInTheListOfDoubts`.
