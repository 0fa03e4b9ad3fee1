# The ledger lends Stripe's places

## The problem

Stripe allows an account about 50 requests in progress, and the gateways keep to 36 transfers. Each took an equal share, and at least one. So 300 gateways could have 300 out, and Stripe would turn some away. That only delays payouts. It was found by reading.

## Options

All but the last were judged by reasoning.

| Option | Verdict |
| --- | --- |
| The first 36 gateways of the trust file send | They may be down, or may not serve Stripe. |
| Turns by the clock | A turn must outlast a request's 25 s, so 300 gateways would wait minutes. |
| The first shard ranks the gateways that enrol, and the others answer `overloaded` | This was the first design. But the log keeps its work at 7 to 14 near gateways, which need not be among the ranked ones, and an engine that presents receipts itself would be refused by seven gateways in eight. A dead gateway also keeps its rank until it is missed, and 300 gateways enrol only every 30 s. |
| **The first shard lends a place for each transfer** | Chosen. A place goes wherever the work is, and no caller learns of it. Stripe takes about 25 transfers a second, so two small calls for each are nothing beside the claims. |

With 36 gateways or fewer, equal shares already add up, and nothing is asked.

## Details

- The ledger keeps a gateway in line for up to 0.8 s, so places go in order, and nobody polls. A transfer that gets none is given back and claimed again, as when its gateway's own place is taken.
- A loan ends after 30 s if it is not given back. So a killed gateway costs one place for that long.
- Loans are in the leader's memory alone. A new leader lends 36 more while the old ones run out. Waiting 30 s after each election would have been exact, and a stall.
- A gateway that gets no answer in 1.2 s sends without a place. Otherwise an outage of one shard would stop the Stripe payouts of all shards, to keep a limit whose breach only delays.

## Result

`StripePlacesTest` puts the ledger's real core before 37 and 300 adapters, in simulated time. At most 36 transfers are out, where there were 37 and 300. With 300 waiting and 0.3 s a transfer, all are paid within 4 s, and the floor is 2.7 s. It was not run on real processes.

## What remains

- Each gateway still has one look-up of its own, so after an outage over 12 may be out.
- `requests_per_second` is divided equally among all gateways. If only 14 of 300 have work, they reach a twentieth of it. The rate has since been [lent too](lending-a-banks-rate.md).
