# A missed demand for a future ordinal made that entry free for good

**Found by** reading the rules of bonds.

**How it showed.** The operator lost a bond by missing a demand for an ordinal that the account had not reached. Under any later bond it could skip that ordinal, or count it with no entry, and the missed demand cost nothing.

**Cause.** The board cannot tell from a missed demand whether the entry was due, and took it for paid.

**Fix.** From level 5, a lower count under the paid bond's last seal or a later one shows that it was not due, and the demand can be filed again. A watch sends that count when its demand convicts for nothing. A log that has lost an entry still counts it, so it pays only once.

**Cost.** Such a conviction takes a second deadline. A worker's own `demand` sends no such count.

**Tests.** `OneBondTest.anOrdinalThatWasMissedBeforeItWasCountedCostsTheBondThatCountsIt` shows both levels, and the test after it the honest side. `CheatTest.anOrdinalThatWasPaidForInAdvanceCannotBeSkippedOrCountedForFree` fails without the fix. It was not run on real processes.
