# Lending a bank's rate

**Problem.** Each gateway had an equal share of `requests_per_second`, and a lane uses 14 at most. Against paced fakes and a limit of 600, one lane paid 516 cash-outs a second through 6 gateways, and 28 through 300.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Spread the work over all 300 when the rate is the cause | At Stripe's 25 a second each would have a turn every 12 s. At 10,000 it is the [load that buried the ledger](bugs/many-gateways-bury-the-ledger.md). |
| Give the shares to the first few gateways | A lane uses one site's third of them, and an engine that presents receipts itself may use any. |
| The ledger lends each turn, as it does [Stripe's places](lending-stripes-places.md) | Exact, but every request would wait for a round trip, and a gateway could not tell the log its room. |
| **The first shard's leader lends rates, for a second at a time** | Chosen. It costs four small calls a second for each gateway and bank with work, and only the first request after a quiet spell waits for one. |

## Why the limit holds

- A gateway counts its loan from before it asked. The leader counts it from its answer, a tenth longer, and at the highest rate that the gateway may still be using.
- The leader first confirms with a quorum that it leads, and a new one lends nothing for 1.1 s. So an election costs such a bank about a second more than others.
- Loans are whole numbers, and requests are spaced at 95% of them. So no second holds more requests than its loans add up to.
- A tenth is never lent. Routine reads use it, and so does everything while the first shard is out of reach. Gateways do not time their shares of that tenth against each other, as they never have, so those hold only on average.

`RequestPacer` gave each request a timer for its turn, up to 2 s ahead, which would have outlived a loan. It now has one timer, and gives each turn by the rate at that moment.

## Result

`BorrowedRateTest` puts real desks and pacers before the ledger's core, in simulated time, and offers twice the limit. With 1 to 14 of 300 at work and limits of 25 to 5,000, over three quarters is used; the ceiling is 85.5%.
No sliding second is over the limit, through a cut and a change of leader too. It was not run on real processes.

**The price** is that tenth, for deployments of 8 to 14 gateways that could use all their shares before.

## Checked independently

No second was over the limit in 30 s of random elections and cuts, with the work jumping between six gateways. Only the first shard is asked, so more shards lend no more.
While an eighth gateway is being listed, seven that still have the old trust file share the whole limit, and the eighth may borrow nine tenths beside them. That ends when they have the new file.
A marked test shows it: the bank got 1,088 requests in one second, with a limit of 600.

It is not fixed, since no gateway knows which trust file the others have. Gateways with equal parts could report their use to the lender, but every small deployment would pay for those calls, and the seven would still keep their whole parts.
For the same reason any added gateway puts its own part on top of the limit for that time.
