# One damaged stretch of history cost one bond after another

**Found by** independent testing of the board, after it had been seen once.

**How it showed.** With the watches stopped, 4 KB of an honest log's entries were zeroed, across 20 windows. The operator followed the manual, and lost three bonds.
With two windows, a worker's demand or a watch's restart took a second bond, though every leaf had been shown.

**Cause.** Only the missed range that forfeited the bond paid for its window. The other windows' demands were missed for nothing, or first filed under the next bond, and a leaf shown there settled no entry.

**Fix.** From level 5, that range also pays for the lane's windows that were sealed within 24 demand deadlines of its own, under the lost bond or an earlier one. `Precedents.paymentOfWindow` is the one rule for ranges, inclusion demands and shown leaves.

| Option | Verdict |
| --- | --- |
| Pay for every window under the lost bond | One bond would buy a whole history. |
| Pay for every range that is missed under that bond | The operator can file those itself, so the same. And a watch demands only 8 windows at a time. |
| Watches file no old range against a new bond | Any other account still can, and so can a worker. |

**Cost.** For one bond, a cheat may now keep back what no watch has of 4 hours either side of one window. Any falsehood in those windows already cost that one bond alone.
No window under the standing bond is freed, and a worker's demand for an entry whose leaf was never shown still costs a bond. A longer stretch, or one in another lane, costs [more](shown-leaves-cost-a-bond-each.md).

**Tests.** `OneBondTest.aLostStretchCostsOneBondThoughItSpansWindows` fails without the fix. The test after it holds the bounds.
