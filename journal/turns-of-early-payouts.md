# A payout keeps its turn though it came before the decision that it names

**Problem.** [Parts are reserved](reserving-parts.md) with the decision that they are of. A payout that named a free id had nowhere to reserve, so a later request could take its part, and the earlier was cancelled.
An approval could keep that gap open for hours. `TurnsTest.aHoldThatCameBeforeItsPaymentKeepsItsTurn` showed it.

**Rule.** Before such a payout is answered, it is listed under the id that it waits for. Whoever reserves a part of a decision first reads that list, and has its payouts judged and reserved in their order. A payout leaves the list once it has had an answer. `RefTurns` owns this.

A turn only has its payout judged, by the ordinary rule. So one that is cancelled, too large or for another account keeps nothing from anybody, and two ids can share a list without harm.

## Where the list is kept

These were weighed by reading.

| Option | Why not |
| --- | --- |
| Refuse a payout that names a free id | The manual promises either order. |
| In the waiting payout's own lane, with a question to every lane at a decision's first reservation | This was the first plan. Any one lane that is down would stop every release, and the questions grow with the lanes. It also needs a second look to close a race. |
| In the lane that has the id now | An added lane can take the id while the payout waits. |
| In the id's founding lane | Chosen. It never changes, and until lanes are added it is the named decision's own. |

The list is read at every judgement, and not only at the first. So there is no race: a request that begins after the waiting payout's answer sees it.

It is stored as reservations are, under keys that no slot has, so it needs no new command and is in the journal of ids. Each id is encrypted under its own bank's key, since a lane's disk shows no id.

**A wrong guess.** Reading only the lists of a payout's sources is not enough. A claw-back may wait for a hold that then names a logged payment. A later claw-back of that payment reads the payment's list, which lacks the first. So a decision with a `ref` also serves its own list once it is logged.

## Cost

Nothing for a plain payout. Each judgement of followers asks one more question of each lane concerned, and an early payout costs two writes. The founding lanes answer those questions however many lanes are added. Nothing was timed.

## Turns that the door could not give

At first a payout got no turn if the lane did not answer within the door's patience, or if an older release had logged it. On real processes, a claw-back that waited through the upgrade was cancelled for one that came after it.
Each leader now goes once through its unsent followers that are over 10 s old, and does for them what sending them again would do (`LateTurns`). Doing it where they are judged before a trip would miss those that await an approval, which wait longest.

A rival that came in the seconds before that still got ahead of a payout that had been acknowledged.

| Option | Verdict |
| --- | --- |
| Log no follower while a lane is slow or silent | Rejected unbuilt. One slow lane would turn away every follower, and a repeat of a paid one too. |
| Send the loser to a person | Rejected unbuilt. The rival has the money by then, so the person could only cancel. |
| **Log it, and answer `unknown` until it has its part or a turn** | Chosen. The order is promised from the acknowledgement, and the engine already sends an `unknown` again. If it does not, the payout still goes on by itself. |

The first try of this left every follower unacknowledged while the ledger was down, or while a bank kept its source's outcome unknown, which can last days. The test for it showed a second way to lose a turn: the door's look-up waited 3 s for the ledger, and the door only 1 s for the look-up.
But a reservation needs amounts, and no outcome. So the door's look-up now gives the ledger 0.5 s, and a payout reserves beside an unknown outcome. One that still has no place gets a second try of 4 s once it is logged, so a list with followers can take 5 s while a lane is silent.

A payout that 0.4.0 logged was promised no turn, and gets its place at its leader's first round. No sum is ever exceeded either way. `TurnsTest.aReleaseIsAcknowledged…` has the two cases.
