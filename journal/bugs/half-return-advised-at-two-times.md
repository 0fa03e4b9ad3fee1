# Half a return that was advised at two times was recorded as the whole

**Found by** independent testing of `reconcile`, as a lead. Two camt.054 gave one credit of half the amount, at 09:00 and at 18:00. `--record` wrote a whole return, after which the worker is paid again in full.

**Cause.** [The earlier fix](booking-advised-twice-counted-twice.md) doubted two credits only if their times agreed. But an advice may give the time of its sending, even after midnight. That fix's test had this very story and passed, because its reason code needs unbroken statements. `AC04` needs none.

**Fix.** In `Likeness`, equal credits in two advices within a few days count once, until statements show both. The first fix missed two camt.052 of different hours of one day, which a second tester showed on real processes.

**Cost.** The second of two true, equal parts waits for its statement.

**Test.** `StoriesTest.halfAReturnThatIsAdvisedAgainLaterCountsOnce` and `halfAReturnInTwoReportsOfADayCountsOnce`. Five rows failed without the fix.
