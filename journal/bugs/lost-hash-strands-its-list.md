# An entry that was given up with its hash stranded 255 sound payouts

**Found by** independent testing of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The other payouts of its signed batch were never sent, and could not be cancelled. | The batch's root needs every hash. | `LeafBatch` signs each of them alone. The ledger claims a leaf, and a double receipt needs two leaves, so the old and the new receipt are one payment. |
| A lost row of an approved batch was never listed for a person. | It was never cleared, and so never aged. | It is cleared with no amount, and is listed as a plain payout would be. |
| A lost payout that was paid cancelled as `in_doubt`. | Without a receipt no gateway was asked. | Its outcome gives `already_spent`. |

**Not taken.** Keeping each batch's root in the book. The paths need the lost hash too, and older batches would not have it.

**Cost.** Such a neighbour's receipt has other bytes than at first. Before, its repeat got `retry` for good. A lost row counts for nothing under the limits.

**Test.** `LostHashTest`.

**Still open,** as independent testing with recorded requests showed. The 31 that share the lost hash's tile have no proof, so no gateway pays them, and nothing lists them before the age limit. They can be cancelled and issued again.
Two ways were worked through, and neither was built. The shown leaf would give the hash back, but a block would have to take it from outside its object, past two caches, and payouts without receipts have no leaf to show.
Listing them at once needs a stop whose reason the log itself gives, and one replica's lack of a proof does not show that the others lack it. The test is `BesideALostEntryTest.theNeighboursOfALostHashAreProvenOnceItsLeafIsShown`.

What was left open here is ended by [the write-off](../writing-off-an-entry.md).
