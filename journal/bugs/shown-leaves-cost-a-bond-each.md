# After a missed seal, each lost entry cost a bond though its leaf was shown

**Fixed for one stretch to a bond.** Found by independent testing of the board, on real processes.

**How it showed.** One stall and one damaged window. The missed seal took the bond, and the watches' range demand was then missed for nothing. The operator showed all three leaves, and each worker's demand still took a bond.

**Cause.** Only a range that itself forfeited a bond paid for [its stretch](damaged-stretch-costs-many-bonds.md). Once cleared, the watches file no other.

**Fix.** From level 5, the first range that is missed against the last lost bond pays for its stretch, whatever took that bond.

**Cost.** A cheat that has lost a bond for something else may keep back one stretch too. It could have both for one bond before, by missing the range first.
No window under a later bond is freed, and an entry whose leaf is kept back still costs a bond.

**Left open.** A second stretch, far from the first or in another lane, is not paid for by a range that is missed for nothing. Each of its entries can cost a bond, though its leaf reads `answered`.

| Option | Verdict |
| --- | --- |
| Every free range pays for its window | The operator can file those itself, so one bond would buy a whole history. |
| One stretch for each lane | It multiplies what one bond buys by the lanes, and leaves the far stretch open. |
| A command that files that range against the next bond | Sound, and it would make the cost one bond. Not built. |

**Tests.** `OneBondTest.aRangeThatIsMissedJustAfterTheBondHasGonePaysForItsStretch` fails without the fix, and the two after it hold the bounds. They replace a test that demanded the old rule.
`aSecondStretchWhoseLeavesAreShownCostsOneMoreBond` is expected to fail.

What was left open here is ended by [the write-off](../writing-off-an-entry.md).
