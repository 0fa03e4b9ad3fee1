# In one list, a hold that followed a release was cancelled or barred

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** A list paid 100, held it, released it and held 60. The last row was cancelled in 19 of 24 tries.

**Cause.** A release reserves its part only once its hold is logged. So the second hold was judged as if no release were under way.

**Fix.** The log takes such a list in turns. It logs the other rows and reserves their parts, and only then judges the later hold and what names it.

The later rows get `retry` if that reserving does not end in time, which no test forces.

**Fix that failed.** In a named batch, taking turns put the second hold ahead of the first. On real processes the first was cancelled, and in the log's test rig both were presented. The cause was not found, so batches are taken as before, and the bug stays open for them.

**What is left.** If a release and a claw-back in one list cannot both fit in a hold of that list, either may win.

**Cost.** Such rows get later slots than the rest of their list, and each further hold on one payment takes another round.

**Test.** `ChangedOutcomesTest.aHoldFollowsAReleaseInTheSameListAsItsHold` fails without the fix.
