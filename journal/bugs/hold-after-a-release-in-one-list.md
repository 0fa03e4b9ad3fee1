# In one list, a hold that followed a release was cancelled or barred

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** A list paid 100, held it, released it and held 60. The last row was cancelled in 19 of 24 tries.

**Cause.** A release reserves its part only once its hold is logged. So the second hold was judged as if no release were under way.

**Fix.** The log takes such a list in turns. It logs the other rows and reserves their parts, and only then judges the later hold and what names it.

The later rows get `retry` if that reserving does not end in time, which no test forces.

Such parts are reserved before any list is answered, so that a later request cannot overtake them.

**Fix that failed.** The first one reserved nothing for a batch's rows, which are pending and not issued. So the second hold got ahead, and the first was cancelled.

**A false alarm.** In that state the log's test rig saw both holds presented. A trace showed that the ledger had already cancelled the loser, so no gateway would pay it. The rig counts every presentation as an execution.

**What was left.** A release and a claw-back in one list could still win in either order, until [all rivals took turns](../linked-rows-keep-their-order.md).

**Cost.** Such rows get later slots than the rest of their list, and each further hold on one payment takes another round.

**Test.** `ChangedOutcomesTest.aHoldFollowsAReleaseInTheSameListAsItsHold` and `aHoldFollowsAReleaseHoweverTheRowsAreCutIntoRequests` fail without the fix.
