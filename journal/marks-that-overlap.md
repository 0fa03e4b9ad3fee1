# Marks that overlap

## The problem

With sites 30 ms apart, the witnessing of a grant took 55 to 60 ms, against a floor of one round trip.
A watch had one call at the leader, and a board node one note on its way. A grant waited for the one under way, and then for its own. It needs the slower of the two kinds, so it waited nearly two round trips.

## What was built

| Change | How |
| --- | --- |
| Notes overlap | A note names the last offer as the one that it replaces. Calls on a connection keep their order, and if one is lost the rest change nothing. A board node of 0.5.0 takes them as they are. |
| A board node syncs once for all the notes that have gathered | Otherwise a far node with a slow disk would queue a sync for each. |
| A far watch keeps several calls at a busy leader | Each mark uses one, and its confirmation brings the next. A leader of 0.5.0 answers them all at once, which is harmless. |
| `Overlap` goes by the quickest round trip | Under 10 ms, one mark is on its way as before. So a busy disk or processor gets no more calls or syncs. |
| A shard asks for a mark every 5 ms at most, with two in hand | On 41 machines its leader's loop was 69% busy, mostly with rounds and messages. A near holder had been given a mark for every round. |
| Most answers only let replies leave | The whole review runs every 20 ms while all is well. Five of a round's seven notes change nothing, and cost none. The leader no longer decrypts its own notes. |

## What each gains

`FarWitnessesTest`, in simulated time: 500 claims, 1 to 11 ms apart, with commits and syncs that take no time. The floor is 30 ms.

| 30 ms away | Before: mean, longest, ms | After |
| --- | --- | --- |
| the watches | 45.1, 60 | 30.1, 35 |
| the board's nodes | 45.7, 60 | 30.1, 35 |
| both | 50.8, 60 | 30.1, 35 |
| both, and a third watch and three nodes are lost for 5 s and return | longest 60 | longest under 45 |

With every role in the simulator (seed 1, three sites, 2,000 cash-outs and 3,000 rows a second), witnessing fell from 47 to 34 ms, and the leader's loop was as busy as before, within 3 points. A commit took 35 ms in both, so proposals already overlap. While the cut site healed, witnessing took 36 to 58 ms in the mean.
A cut site's longest stall gained nothing. Over six seeds it was 1.53 to 2.11 s before, and 1.64 to 2.23 s after, longer in four of them.

On 41 machines at full load, with other changes too, a typical cash-out's witnessing took 35 ms. Release 0.5.0's took 55 to 60, though a run just before this change had 37.

**The cost:** a far watch or board node now syncs up to 200 times a second for a shard, where it was about 30. A near one does so no more often, where it had no bound. Above that pace, a grant may wait up to 5 ms for the next mark.

**A strict 5 ms between marks was worse on one machine.** At 6,000 payments a second, the median added wait was 14.4 to 15.8 ms, against 11.7 to 13.3 with no pace, and the board saved only 6% of its processor time. My guess is that rounds come in bursts, so a shard now has two marks in hand. That was checked in the rig, and not timed again.

## What was not built

These were only reasoned about.

| Option | Why not |
| --- | --- |
| **Give the mark out beside the commit,** which would save the last 30 ms | A witness would hold a mark of an entry that may never commit. After a power cut the shard lacks that entry, and cannot tell this from a rollback past a grant. Every power cut under load would need a person. |
| The same, with the entry's claims in the mark, so that a cold shard can put just those in doubt | It is safe, but makes each witness and board node a replica of the log's tail. A note has 128 bytes, and the parties upgrade when they choose. |
| A follower gives the mark to the holders in its own site, once it and the leader have synced the entry | It is safe in a group of three, and saves the 30 ms with no new knowledge outside. But each note then has two writers, and its swap is what keeps two copies of a shard from both granting. It needs the model redone. This is the next step. |
| The leader streams marks as parts of one reply | It needs a new call beside the old one, and three messages for each mark. |
| Judge the distance by how long a watch's own calls take | The leader holds them, so more calls would look like more distance. |
