# One way to a grant

## The problem

[Early grants](one-round.md) saved a round trip between sites, but only at banks that can fence, and [no real provider does](one-round-with-keys.md). They also had a fault that nothing within one round can mend:
[a contradicted receipt's evidence](bugs/early-grant-evidence-lost-with-leader.md) was lost with the leader's site, so a cheat went free. Three more entries in `bugs` come from their orphans and files,
and every later rule of the ledger had to be argued for both ways.

## The options

| Option | Verdict |
| --- | --- |
| Keep them, and state the lost evidence as a limit | A limit that buys speed only at pretend banks. |
| Copy the receipt to another site before the grant | That is the very round trip that they save. |
| Extend them to banks with keys | [Modelled](one-round-with-keys.md). It adds rules, and the evidence is lost just the same. |
| **Remove them** | Chosen. The code is in [experiments/early-grants](../experiments/early-grants/README.md). |

## What it costs

One round trip between sites for each instant payout at a bank that can fence, and nothing at any other. These are simulated milliseconds from a cash-out's request to its answer, over about 300 cash-outs
from five seeds. Each replica is on a site of its own, and the gateways, watches, bank and caller share the first. No real links were used, so processor time is not in them.

| Round trip between sites | Median at 1ba0dbf7 | Median at 09f7251e |
| --- | --- | --- |
| 0 | 6.0 | 6.8 |
| 10 | 16.4 | 26.8 |
| 30 | 36.7 | 66.8 |
| 70 | 76.6 | 146.6 |

The first row is not a cost: the simulated log guessed even on one site, and the real one did not. The 90th percentiles were 67 to 200 ms on both sides, with no order among them, so they say nothing.

## What stays, for stored data

- A Raft log may hold links, earmarks and withdrawals, so `Earmarking` still replays them.
- An earmark that stands at the upgrade may have been granted. The new leader puts `ORPHAN_EARMARKS` ahead of all else in its entries while any stands, and sends one unasked. The first idea was for the machine to orphan
  them at any entry without a link. But the old leader's own commands had no link, so a replica that replayed them would have differed from one that had applied them before the upgrade.
- The files in `early/` may hold the only signed copy of a paid receipt. They are read at each start and offered to the watches as before, and a file is deleted once all of it is checked. Moving them into the replicated
  state would have removed two calls, but another party's watch may lag and still makes those.
- Reading stopped at the first damaged record. It now tries each later position. A record's checksum covers its position, so nothing else passes for one.

## Tests that went

`EarmarkModelTest` checked only the second way. `EarlyGrantsTest` now plants an old leader's entry, and checks how its earmark ends. `RacesTest` keeps its stalling groups and lost commands, without the guesses.
The simulator's planted ledger that granted an earmark twice now grants an ordinary claim twice. Its first form also repeated a grant to a mere question, which halted the gateway before the bank could pay twice.
