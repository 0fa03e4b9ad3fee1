# One lost entry takes a second bond when its worker demands it

**Found by** independent testing of the fixes to the core.

**How it showed.** A watch's range demand took one bond, and `statement --demand` for the same entry took the next.

**Cause.** A missed range settles only demands for its window's slots. An entry demand names a tag and an ordinal, and the lost leaf was all that tied those to a slot. By reading, a missed inclusion demand settles nothing either.

**Fix.** The receipt holds a copy of that leaf, and the log still has the leaf's hash and path. So the log answers an inclusion demand from the receipt's own bytes, if their hash is the sealed one, and no longer misses it.
From level 3, a leaf that is shown in a window whose range has cost a bond settles its entry too. The worker's demand is still heard, and still ends in a conviction, which takes nothing.

Nobody did that unless the operator had read the manual. So a watch whose range demand has convicted now asks the ledger for the claims in those slots, and files each receipt's demand unasked.

**What remains.** An entry that was never claimed needs [the engine's receipt](../../docs/operating/lost-entries.md). Without the leaf, the board cannot tell a lost entry from one that is withheld in another window, so each of these rules would free a cheat. None was built.

| Take as proof | The cheat |
| --- | --- |
| a later entry of the account | Lose one slot on purpose, and then withhold any older entry of any account. |
| the neighbours on both sides of the paid window | They are usually hours apart, so most accounts have an entry that fits. A last entry has no later neighbour. |
| a count under the paid window's seal | Seal huge counts there, and have bought every later gap. Archives keep no old counts either. |
| a signed receipt, with no path to the seal | Sign one for any entry, afterwards. |

**Cost.** One more record on the board for each such leaf. An inclusion demand can be answered twice.

**Test.** `OneBondTest.aLostEntryCostsOneBondOnceItsLeafIsShown` and the four after it; `AnswererTest.aReceiptIsProvenThoughItsEntryIsGoneAndNoOtherForItsSlotIs`.
`LostEntryTest.aLostEntrysLeafIsShownOnTheBoardAfterTheConvictionWithNoPerson` covers the watch. `OneBondTest.aLostEntryWhoseLeafNobodyHasIsNotExcusedByItsWindowsBond` checks the remainder.
