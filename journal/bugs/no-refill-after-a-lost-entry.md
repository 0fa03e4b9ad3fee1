# After one entry was lost for good, no later one was refilled from a watch

**Found by** independent testing of the operator's tools.

**How it showed.** A later entry of another account was damaged on every replica. Both watches proved it, but the lane never took it, and `give_up_before_window` gave it up.

**Cause.** A link is a position in the stream of entries. A watch keeps at most the leaf of an entry that it never got, so all its later links fall short of the log's, which refused them as false.

**Fix.** The refill takes a lender's link only as a hint. `LinkSearch` looks on from there for the account's entry before, and the record gets the log's own link.
A refill can also start inside a tile, behind an entry that the watch lacks too.

**Not taken.** Having a watch leave room. Nothing proves a lost entry's length, and existing mirrors are shifted already.

**Cost.** A false link costs a search of up to a million entries.

**Still open.** The next entry of the lost one's own account links to where that lay, and no watch knows that. Nor does anything say where an entry starts that directly follows a lost one in its tile.
Neither is refilled, though the watches keep and prove both. `ShiftedRefillTest.theNextEntryOfTheLostOnesAccountIsRefilled` is expected to fail.

**Test.** `ShiftedRefillTest.aLaterEntryIsRefilledWithItsOwnLink`.
