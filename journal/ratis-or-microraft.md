# Ratis against the engine built on MicroRaft

**Problem.** Ratis is the better kept library, and brings its own storage, transport and TLS. The
product's engine is [MicroRaft with all of those written here](replication-engine.md). Is that code worth
having? The product was built on MicroRaft from its first day, for the simulator and the tail, and never
ran on Ratis. So this comparison checks a choice that was already made.

**Verdict: the product's engine stays.** Its commits take half as long at the median and a fifth as long
at p99, and it replaces a killed leader five times sooner. And Ratis ran here without the safe restart,
repair or changes of members, which it would also need.

The rival is [experiments/ratis](../experiments/ratis): Ratis 3.3.0 behind `Replica`, with mutual TLS and
every entry synced. All figures are from commit `dd97af4`, on 8-core virtual machines with shared hosts.

## Tuning Ratis

6,000 items of 200 bytes a second, about the size of a decision in the log, batched as the log does. Each
row is the last 10 s of one 38 s run. The machine's speed drifted, so small steps mean little.

| Settings | p50, ms | p99, ms |
| --- | --- | --- |
| Its own 1 ms wait between appends, and its extra entry for each commit | 5.5 | 13.5 |
| A: neither; no read lock; submitting without its thread hop; preallocating 1 MB at a time | 3.7 | 8.2 |
| B: A, with one network thread and appends not composed | 2.6 | 7.9 |
| B, with one append outstanding | 1.9 | 8.2 |
| B, with 128 outstanding and no separate heartbeat channel (kept) | 1.9 | 5.7 |
| B, preallocating 32 MB (kept; the guess that small steps stall less was wrong) | 1.3 | 8.0 |
| A, with `async-flush` | 3.2 | 7.8 |
| B, with `async-flush` | 1.5 | 6,292 |

`async-flush` also reached a p50 of 0.97, but stalled for 6 s. And its source marks as flushed whatever
has been *written* when a sync ends, so it was not counted as having syncs on.

## The engines alone

Three processes on one machine, three rounds each, alternately. Each round warmed up for 56 s and then
timed three runs of 10 s. Failover is until a new leader has committed, ten times a round.

| ms | Product | Ratis |
| --- | --- | --- |
| p50 at 6,000 a second, all runs | 0.68 to 0.92 | 1.39 to 2.42 |
| p99, round 1 | 1.28, 1.16, 1.12 | 8.4, 7.2, 7.5 |
| round 2 | 1.56, 1.13, 1.15 | 7.4, 5.1, 6.1 |
| round 3 | 1.54, 2.51, 2.46 | 6.9, 6.2, 9.1 |
| p99 in the first timed run after a start | 2.1, 1.3, 4.0 | 18, 31, 14 |
| p99 at 60,000 a second | 1.4, 1.4, 3.4 | 23, 19, 31 |
| leader killed, median (worst) | 86 (107), 88 (126), 120 (134) | 568 (728), 463 (655), 484 (787) |
| leader frozen | 300 (320), 299 (308), 295 (315) | 412 (621), 494 (672), 395 (609) |

An earlier, shorter run of the product on that machine had a p99 of 3.5 ms.
Ratis waits 200 to 400 ms for a silent leader, and the product 300. The product also takes a closed
connection as a sign of death, which Ratis does not.

**Bandwidth**, with three replicas on one disk, which held both back. Items that find 64 MiB waiting
are refused.

| | Product | Ratis |
| --- | --- | --- |
| refused at 150 MB/s in items of 50 kB | 3%, 1%, 0% | 39%, 19%, 19% |
| refused at 150 MB/s in items of 1 MB | 0%, 5%, 4% | 20%, 2%, 2% |
| MB/s taken when 400 are offered | 193, 204, 164 | 113, and twice no result |

In every round of overload the Ratis side sooner or later gave no result within two minutes, with a 6 GB
heap. The cause was not found, and may lie in the adapter.

## The whole system

`bench` at 6,000 a second on four machines, with the log and the ledger on either engine. The network is
a tunnel and the waits are long. Ratis had settings A in its first two rounds, and the final ones in the
third. No payment was wrong or unfinished.

| ms | Product | Ratis |
| --- | --- | --- |
| p50 | 36, 27, 36 | 47, 36, 50 |
| p99 | 100, 195, 160 | 282, 231, 313 |
| p99 beside bursts of 1,000 | 1,127, 1,378, 1,187 | 1,218, 929, 1,179 |
| worst wait, log's leader frozen | 1,940, 1,528, 1,895 | 1,911, 1,734, 1,990 |
| log's leader killed | 985, 943, 1,603 | 1,596, 1,257, 1,828 |
| ledger's leader frozen | 893, 1,397, 1,194 | 1,289, 1,547, 2,060 |
| ledger's leader killed | 1,093, 971, 1,324 | 1,519, 1,745, 2,097 |
| most a second, 100 a request, thousands | 40, 37, 37 | 33, 36, 37 |

Only the first two rows are clean. The others had little or no warm-up, and a run that hit no log node
still had receipts that waited about 900 ms, so a new generator's start is probably much of each figure.
