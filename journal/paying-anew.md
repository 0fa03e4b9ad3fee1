# Checking an engine that pays anew

## The problem

Every check counted executions by decision, and no decision was ever paid twice. Yet 0.2.0 called paid money `returned`, said that an id was absent just before paying it, and
paid payouts that it had listed for a person. An engine that believes such a word pays again under a new id, and both payments look sound.

## The check

An engine owes wages, and starts a new try on the first inviting word that it hears by any route. The judge looks only at the bank's books: a worker may hold one payment
for a wage, not counting those that the driver itself sent back whole. A false `returned` therefore shows as two payments. Half of the value is in the stale requests, since each old try is sent
three more times after it was replaced.

| Option | Verdict |
| --- | --- |
| Teach the existing engines to pay anew | It shifts every seed's draws and every plan's load. |
| Check each word against the bank, with no new payment | The checks already did that for `cancelled` and `rejected`. It cannot see a word that is true when said and false a second later, unless every such word is known to the judge. |
| **A separate engine, in runs of its own** | Chosen. The usual checks still run beside it. |

The manual says to cancel a listed payout before paying it another way. A third of the time the engine does not, because the list is meant to be safe unless a process freezes for longer than
any run does.

## Seeing it fail

`PayingAnewTest` makes each word false in turn, between the engine and the network, and requires a worker paid twice. On a cluster, `hasty-engine` also pays anew on `not_sent`, and
paid 10 of 376 workers twice.

## Runs and wrong turns

Seeds 1 to 60 of the simulator paid anew 2,042 times, and nobody twice. Three things stalled wages on the way, all in the check itself. It read only the first page of the list, which holds one lane. Statements
were awaited until each executed payment read `paid`, which a returned one never does. And after a rollback, a payout that is past its age limit is presented by nobody, so `doubts` never lists it. The engine now
cancels what is listed as in doubt, which presents it. That last stalled seeds 17 and 40.

`pay-anew` ran twice on a machine with over five runnable threads for each core. No worker was paid twice, in 1,831 and 2,326 wages, and every word was acted on. Both runs failed all the same: the median
wait was 124 s and 37 s, so ordinary payouts at healthy banks reached the plan's age limit of 15 s and were left to a person, which the judge allows only at the bank that is down. On a quiet machine it passed at 200 a second,
and failed at 1,000, as `overdue` did at 2,000. **The busy machine had hidden a real fault.** A follower gave up on a slow leader that had logged its payouts, so nobody had them in hand. The leader waits 28 s before it takes such a
payout up, which is past an age limit of 15 s, and a repeat that near the limit is only reported. It now waits half of the limit at most. `pay-anew-short` keeps the usual age limit, and so never meets the list. In CI only the simulator does.
