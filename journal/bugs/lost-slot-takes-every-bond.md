# One lost slot could take every later bond

**Found by** reading, while a watch was taught to [go on past it](lost-entry-stops-the-lane-for-good.md).

**How it showed.** In the board's rule tests, two ranges and one receipt that all held the same slot took three bonds. A watch that restarts may well ask for another range.

**Cause.** Each range is a demand of its own, backed by the bond that stands.

**Fix.** From level 3, once a missed range has cost a bond, that bond backs every later range and inclusion demand in its window. They can still be answered, and a miss is still recorded.

**Rejected.** Settling the lane's whole history, which one bond would then let an operator withhold. So each window with a loss can cost a bond.

**Cost.** Having paid for one window, an operator risks nothing more by ignoring demands for its slots.

**Test.** `OneBondTest.aWindowWithLostSlotsCostsOneBondHoweverTheyAreAskedFor`.
