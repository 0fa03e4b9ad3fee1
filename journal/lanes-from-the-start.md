# Lanes from the start

**Problem.** On an old log, a leader with 8 cores carried half of the target, so the real day needs two lanes. But the preload made only one, and a lane that is added to a log of ten years copies ids for a month.
And eight lanes had carried only 5.5 times one, for no known reason.

## Preloading several lanes

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a made-up id reach its lane? | It tries endings until its hash does, at one hash for each lane. | Hashing all ids first and dealing them out. A lane's decisions would no longer follow from their numbers, and the test stores could not make its objects again. |
| Which accounts has a lane? | All. An account with many decisions is in every lane of a real log. | A share, or one set of files for all lanes. Either would hide that lanes multiply the counts and their page cache. |
| In what order? | One lane after another, each on all cores. | Side by side, which needs each lane's heap at once. |
| How do two leaders keep off one machine? | The plan is refused unless each lane has machines of its own in the engine's site. | Restarting a leader before the day begins. The first fault would undo that. |

The product itself still does not spread leaders, since no group knows where another's leader is.

A real day in miniature, with two lanes, 1.3 million decisions and a frozen leader, answered all 300 demands and read whole statements. That shows that it works, and nothing of its speed.
`ScaleTest` was also tried with two lanes, twice, on four cores that a build shared. Five of its six tests passed. In the sixth the cold proofs timed out while the store made its windows, and the warm proofs, statements and old ids were right.
It stays on one lane, since a second doubles the store's work. **So no test in CI starts a preloaded cluster of several lanes.**

## A file without receipts

A receipt is 900 of the 3,700 bytes that a leader sends for a row, and 5 of its 53 µs. Those figures are from an earlier trial of the generator's `--no-receipts`, and were not taken again.
`payout FILE --no-receipts` now declines them, and so does the real day's file. It is not the default, since the output is then no proof, and programs read its receipts.
It is refused with `--batch`: only a row's receipt shows whether it waits in the batch or was logged before.

## Eight lanes

There were three suspects. One machine cannot fill eight lanes, so they went into [a model of queues](../experiments/eight-lanes), with lanes of 26,000 a second and lists of 500.

| Suspect | Times one lane | With its cure |
| --- | --- | --- |
| none | 8.1 | |
| 1. A list ends with its slowest lane, and one lane has 69% of the speed. | 5.6 | 7.7, with lists for each lane |
| 2. The generator keeps 10,000 payouts out for all lanes together, and a list's path takes 70 ms. | 5.3; and 8.1 if it takes 20 ms | 8.1, with 10,000 for each lane |
| 3. A lane claims 1,024 slots in a row at one shard, and a shard is only 1.1 times as fast as a lane. | 5.6; and 8.1 if it is twice as fast | 8.1, with 10,000 for each lane |

The 69%, the 70 ms and the 1.1 were chosen to fit. So the model shows that each suspect is enough, and **not which it was**.
It does show that the third is no limit by itself. Lanes meet at a shard only for moments, and that costs throughput only when too few payouts are out. So the shards' runs stay as they are.

The first two are faults of the measurement, and both are mended. `bench --rate max` now keeps 10,000 out for each lane, and `--lane N` gives a lane its own ids.
An engine meets the same limits, though: it needs payouts in flight for each lane, and its lists are as slow as its slowest lane.

### The trial that needs separate machines

Use the machines of [the first run](figures-of-earlier-builds.md#more-lanes), with a generator's machine for each lane, and a bank's machine that stays under half busy. Run each step three times in turn, with `--rate max --batch 500 --warmup 20 --seconds 30`.

| Step | Generators | If it shows |
| --- | --- | --- |
| A | `--lane N` for each of the eight lanes, one at a time | The rates' sum is the ideal. Eight times the least is the most that mixed lists can carry. If that is near 140,000, it was the first suspect. |
| B | one, with `--concurrency 20`, as before | about 140,000, or the old figure does not repeat |
| C | one on each machine, with `--concurrency 20` and no `--lane` | A rise from B is the second suspect. |
| D | one for each lane with `--lane N`, all with one `--start-at` | A rise from C is the first suspect. A shortfall from A's sum is in what lanes share: the shards, the watches or the bank. Their busiest threads then say which. |

In A, one lane has eight shards' machines to itself, so it is somewhat too fast.

## Adding a lane later

`amend propose add-lanes` now prints how long the copy will take, by the board's count of decisions: 30 minutes for each billion from disk, as [measured](adding-lanes.md), or 5 hours from a store that takes 60 ms, by arithmetic.
`submit` would have had the network for certain, but is too late, since lanes are never removed. The copy itself is as slow as before.
