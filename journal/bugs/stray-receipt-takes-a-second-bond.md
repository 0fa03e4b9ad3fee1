# A receipt for an unreserved window took a second bond once that window was sealed

**Found by** reading the rules of evidence.

**How it showed.** In the board's rule tests, it convicted as `receipt_outside_window`, and again as `receipt_contradicts_seal` under the bond that later reserved its window.

**Cause.** Any signed receipt was evidence against the window that it names.

**Fix.** From level 3 the board notes each batch outside every window that a conviction rests on. Under a later bond it is recorded as `receipt_outside_window` with nothing forfeited, and is refused as evidence of anything else.

**Rejected.** Recording the other offences at no cost too. Such a conviction would stand in for a real double receipt in that slot.

**Cost.** One more record for each such batch.

**Test.** `OneBondTest.aReceiptForAnUnreservedWindowCostsNotTheBondThatReservesIt` and `twoSuchReceiptsForOneSlotCostOneBond`.
