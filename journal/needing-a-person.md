# Leaving a payout to a person

## The problem

Release 0.2.0 worked out whether a payout needed a person at each reading, from the leader's wall clock. Nothing recorded it. Runs on a
local cluster showed what followed.

| Run | 0.2.0 | Now |
| --- | --- | --- |
| 20 payouts outlast the age limit | no event, and `status` says that nothing needs attention | 20 events, a line in `status`, a gauge |
| 3,000 for a bank that takes 25 a second, with a limit of 20 s | 56 of 2,620 were paid after they were listed as not sent | 0 of 2,567, reading the list each second for 150 s |
| The gateways die with claims in hand, behind 45,000 payouts | 108 needed a person by their look-up, and the list was empty | 100 had an `in_doubt` event, and none was still in doubt 40 s later |
| Another bank's `paid` event, while 600,000 wait for one that is down | over 31 s, against 5 s alone | 5 s, as alone |

Each is one run. So the need is now a fact in the lane's book, with a reason, and only `PayoutRules.review` makes one from an age.

## Listing a payout as never sent

A person who sees it listed may pay by hand, so nothing may still be on its way.

| Option | Verdict |
| --- | --- |
| A "parked" state in the ledger, which refuses the log's claims | The only one that rests on no time. But each claim would have to say who sent it, early grants too, and the rules of at most once would grow. Not built. A cancellation already is such a fence, and the manual asks for one. |
| Track every trip, and list once all have ended | The leader cannot see other nodes' trips, or what a gateway does with a request that timed out. |
| Stop it, wait 75 s for a whole trip and a gateway's queue, then ask the ledger | Built first. The promise check's `overdue` plan (seed 496511) found 30 payouts not yet listed when its 60 s of patience ended. |
| **End each trip at the age limit, stop it, wait 50 s, then ask the ledger** | Chosen. A gateway claims nothing 45 s after a request came. The same seed passes. |

That left a request that lies unread in a frozen gateway's socket. So the first option [was built later](sending-through-the-ledger.md#unsent-payouts), on top of the wait.

## Which clock

| Option | Verdict |
| --- | --- |
| Board time | It stands still while the board is down, which is just the outage in which people pay by hand. |
| The leader's monotonic clock, replicated | It misses the time for which the whole lane was down. |
| The median of the replicas' wall clocks | A bad time server steps them all at once. |
| **The median of "wall clock at start, plus monotonic time since"** | Chosen. A step changes nothing, and a wrong start is outvoted. |

If most replicas start with clocks that are hours ahead, what is waiting gets listed, and one call resumes it. A date in the future, as 0.2.0 could
write, is set back to the present by a note.

## One reconciler

Four sweepers went round the whole lane, so the longest backlog set everyone's pace. The book now lists its pages by bank and stage, and each such
group has its own errands in one queue, with one back-off from 250 ms to 2 s. The lists are on disk, since decisions that are never paid would grow
a heap for ever. With nothing unfinished, only the ledger's list of returns is read, every 2 s.

It is hardly smaller: about 415 lines against 434, and 442 with the hooks for `ref`.

A wrong first guess: a gateway's `in_doubt` and the ledger's `at_bank` can both be true of a claim that is being handed over. Taking each as news
gave four events a second in the simulator. Now only the ledger moves a payout from its bank into doubt.

## Returns, and look-ups

The cursor in the ledger's changes to returns is replicated with the changes. Otherwise a new leader would replay a return that was undone, and an engine
would pay anew. A returned payout has the status `returned` and not `refused`, since 0.2.0's library cannot read a new reason for a refusal.

A gateway answers 50 ms before it tells the ledger, so a look-up could say `at_bank` after `executed`. Holding the answer back would cost every payment a
round. The look-up reads again after 250 ms, which closes the gap unless both the ledger's and the book's news are later than that.
