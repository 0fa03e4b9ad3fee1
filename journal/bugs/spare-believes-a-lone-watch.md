# The spare bond went on the word of one watch

**Found by** reading.

**How it showed.** In the model, a window was lost, the honest watch was down, and the other vouched all the same. The spare was posted, and lost.

**Cause.** It needed two of the watches that answered, and not two of those that are listed.

**Fix.** It needs two, unless the trust file lists only one. A watch that is down now delays the spare.

A second outage just after the spare is posted still costs that bond, as it would any other. No rule can foresee one.

**Tests.** `SpareRuleTest.eachConditionSavesABond`, with `LONE_LYING_WATCH`.
