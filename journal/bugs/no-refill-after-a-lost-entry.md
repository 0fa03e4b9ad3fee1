# After one entry was lost for good, no later one was refilled from a watch

**Found by** independent testing of the operator's tools.

**How it showed.** A later entry of another account was damaged on every replica. Both watches proved it, but the lane never took it, and `give_up_before_window` gave it up.

**Cause.** A link is a position in the stream of entries. A watch keeps at most the leaf of an entry that it never got, so all its later links fall short of the log's, which refused them as false.

**Fix.** The refill takes a lender's link only as a hint. `LinkSearch` looks on from there for the account's entry before, and the record gets the log's own link.
A refill can also start inside a tile, behind an entry that the watch lacks too.

**Not taken.** Having a watch leave room. Nothing proves a lost entry's length, and existing mirrors are shifted already.

**Cost.** A false link costs a search of up to a million entries.

**The first fix missed two entries.** Nothing says where the entry in the next slot starts, and the next entry of the lost one's account links to where that lay. `Placing` now finds both.

| Unknown | Taken from | When |
| --- | --- | --- |
| The start | the end of the damage, less the entries' lengths | at once |
| The link | the lost slot, if only one cannot be read since the account's last sound entry, within a million entries | at once |
| Any other link | a stand-in, of the length that fills the room, which reads as a link to an entry that is given up | only in place of giving the entry up, once every peer and watch was asked for better |

An entry between two lost ones, with no sound entry beside it, has no known start or end. Its account's next link would miss it, so it is given up, and the watches keep it.

**Tests.** `ShiftedRefillTest`, whose watch now keeps a stand-in as a real one does. `PackingTest.anEntryWhoseLinkNobodyKnowsIsKeptInItsPlaceAsALastResort`, and `GivingUpTest.itTakesFromAWatchTheEntryThatFollowsTwoLostOnesOfItsAccount`.
