# A spare bond order

## The problem

A lane that stands still for 30 s misses a seal. Losing the bond for that is one of the promises. But every lane then stayed suspended until a person brought the offline key, which may take hours on a payday.

## Options

| Option | Why not, or why |
| --- | --- |
| A smaller penalty for a late seal | It weakens the promise. |
| Keep the account key on a node | A thief could move the whole balance. |
| Give a signed order to the log's nodes | Whoever steals the signing key there can add the spare to the standing bond, and one forgery burns both. |
| Have the board take the order only after a forfeit | It needs a new kind of order, and the board cannot know whether the outage is over. |
| Give it to a gateway or a watch | No new process is needed. But there are hundreds of gateways, and a watch is the operator's prosecutor. |
| **A command that holds the order and no key** | Chosen. It runs wherever the operator trusts, uses only public routes, and shares its wait with `bond post`. The board needed no change. |

## The rule, and what each part saves

The rule was written first, and run against the board's real rules in `SpareRuleTest`. Each seed stalls a lane past its deadline, and adds a random mix of five harms. None of 300 seeds lost a second bond. With any one condition left out, some seed does.

| Without this condition | A second bond goes to |
| --- | --- |
| The lost bond answers only for missed seals | a stolen signing key |
| Each lane has a leader and most replicas ready | a starved lane that sealed in one good moment |
| Two watches have vouched for the last windows | a lost window, whose demand comes after the new bond |
| [Older demands have ended](a-new-bond-waits.md) | a demand that nobody can answer, which moves to the new bond |

`bond post` does not wait for a vouch, since after a loss none comes without a person. That is just why the spare does.
The payment side's pins are not public, so the command believes any two watches of the trust file. It once took [the only one that answered](bugs/spare-believes-a-lone-watch.md).

The model's first version passed with three conditions left out. Its watch repeated a demand and never reported the miss, so no demand ever cost a bond. The rows above are what showed that.

## On real processes

`SpareBondTest` follows the manual, and `scripts/outage-figures spare` times it: it freezes every replica of a lane for 40 s under load.
A first run had 1,000 payouts a second, and the whole cluster on four crowded cores, where it did not keep up. One bond was lost, the next stood 5.9 s after waking, and all 95,000 payouts ended right. Sealing took 2.6 s of that, and the vouches most of the rest.

On 32 cores, of which a build used eight, `scripts/outage-figures spare --seconds 80` ran once at 3,000 a second. One bond was lost, the next stood 1.0 s after waking, and a second's payouts were paid under it by 1.4 s. All 240,000 ended right.

## What is left

- A lane that looks sound, and stalls again a moment later, costs the spare's bond too. No rule can tell that from a second outage, and there is only one spare.
- `tallyway status` cannot see the command, so its exit is the only alert that no spare is held.
- The order does not expire, since nobody knows when it will be needed. Any other order voids it.

## Checked independently

`scripts/outage-figures spare --rate 200`, on a crowded machine: one bond was lost, the next stood 1.9 s after waking, a second's payouts were paid by 2.5 s, and all 20,000 ended right. Reading found no order of events that costs a second bond beyond those above. Two lanes, and a board that is down while the command waits, were not tried.
