# Nothing is released, taken or reissued twice

**Problem.** Tried as a platform would use it, the product paid a release of 6,000.00 against a hold of 60.00, and two reissues of one rejection. [Each follower was judged alone](following-a-ref.md).
Rivals have different ids, so they lie in different lanes and meet in no state machine. No real adapter carried a hold at all. The options below were reasoned, not measured.

## Where the sum is kept

| Option | Why not |
| --- | --- |
| Derive a release's id from its hold's | It allows no partial release, and no second try after a rejection. |
| In the ledger, at the claim | It knows no amounts or ids, rivals lie in different shards, and the engine would get a cancellation in place of a refusal. |
| Add up the account's entries before each trip | Two rivals would each miss the other, or each see the other. |
| **In the named decision's lane, before the follower is logged** | Chosen. It costs a follower one question and one Raft round there. Other payments pay nothing. |

Reserving is part of the one verdict that every way to a gateway already asked for. So no way needed a check of its own, and payouts that were logged before their hold, or by an older release, reserve before their trip.

## What the lane applies

The first design replicated "reserve this much if it fits". A restored lane replays its journal, and a new leader starts a window over. A reservation that had failed could then succeed, and crowd out one that was paid.
So the leader works the result out, one lot at a time, and replicates the next version of the whole list. Any replay ends alike. That rewrites the list each time, hence the limit of 1,000.

Ids and amounts are on no disk of the log's in the clear. So the list is encrypted under the named decision's own key, and replicas never read it.

A lane at work leaves its backups behind with each seal. A paused one does not, and a restore lost a reservation unnoticed in `CatchUpTest`. It now takes a tenure, as for a bar.

## Freeing

Nothing follows a reservation up. A rival that finds too little looks the holders up, and frees what can never be used. An id that was never logged must be barred first.
Barring at once would make the loser of each race bar the winner in flight, so an id has 5 s. The door judges a loser again after 10, 100 and 400 ms, so that it is nearly always refused within its call.

Two traps were found by reading.

- A rejected release frees its part, and can also be replaced. Both would be paid, so a successor must have its predecessor's `ref`.
- Two contents can race for one id. The id keeps the larger amount until a look-up shows which was logged.

## Old followers

A migration would decrypt all history. Instead the first new follower of an old decision has that account's old entries read in every lane, and the result is stored. That misses an old `pay` to another account, which no index can find.

## Outcomes that change

The book marks a slot whose final outcome changes. The leader judges it and its holders again, and clears the mark only once each that needs a person reads as listed. What is executed later is caught by the check that
already preceded `paid`. Nothing is undone by itself, since only a person can ask a worker for money.

## Recorded

| Option | Why not |
| --- | --- |
| An adapter that answers `executed` at once | A gateway that died in between would leave a doubt that no bank can end. |
| A fourth fate in the ledger | A shrunk claim has two bits, and all four values are used. |
| **Executed in one command, at a bank whose name no bank can have** | Chosen. Shrunk claims already keep their bank, so nothing stored changes, and no bank's list or reconciliation sees it. |

A gateway cannot see what kind a `ref` names. So where holds are recorded it refuses a hold with any `ref`, and a bank that takes claw-backs and no holds records nothing.

Stripe needs more: the named transfer. Metadata on transfers would miss all older payments, and a receipt has no room for a second slot. The gateway has the bank's key, so it reads the account's statement as the worker does,
and checks the entry against its seal. By Stripe's reference, a transfer shows only its ten newest reversals, and a reversal needs the connected account's balance. The code that Stripe gives for a short balance
was not confirmed. With any but a code for funds, the claw-back waits and then goes to a person.
