# A false count passed while the watches went past a lost window

**Found by** independent testing of the board and the watches.

**How it showed.** A withheld window cost one bond, and the auditors cleared their watches. The operator sealed a false count in the first windows of its next bond. The watches excluded those in silence, and the bond stood.

**Cause.** A watch reads the windows after a loss twice: to learn the lost ordinals, and then with them. It judged no root in the first reading, and only the last in the second.

**Fix.** The second reading judges every root from the last lost window on. Roots between two losses may honestly differ, so they are still only excluded. Their bond has gone for the later loss.

**Test.** `LostEntryTest.aFalseCountThatIsSealedBeforeTheLossIsPassedCostsTheNextBond`.

**Left open.** A watch that nobody clears for 4 hours still meets the root [too late](../pace-of-the-audit.md).

**Cost.** None.
