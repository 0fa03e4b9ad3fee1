# What waking costs: rounds, idling, lanes and the p99

**Problem.** With [paced rounds](paced-rounds.md), 6,000 single payouts a second still took 4.5 cores against a goal of 2.5. A replica's loop spent 0.5 ms on a round, although applying its 30 claims takes 40 µs in a hot loop.

## How it was found

Every node was sampled with async-profiler on four cores. No method stood out, but the leaves did. On a replica's loop, finding an interface's method took 6 to 9%, where a hot loop hardly shows it.
Sending, receiving and TLS took about a third, and a follower's write and sync a fifth. That is the profile of code that runs on cold caches, so the cost follows wake-ups and the length of the code that each runs, and not the payments.
No hardware counters were read, so this is an inference.

On 32 cores, the JIT compilers also take 0.5 to 0.6 cores a minute after the start, since code that runs once a round or once a tick takes that long to become hot.

## A Raft round

Four followers of one leader were compared under one load, of 2,000 a second on four cores, with [two of them changed](../experiments/resting-followers). Figures are ms of the replica's loop in a second, in two spans of 22 s.

| Follower | Log | Ledger |
| --- | --- | --- |
| unchanged (two of them) | 89 to 95 | 77 to 84 |
| applies only at its tick, every 25 ms | 85, 89 | 77, 81 |
| is sent entries only at the leader's tick | 43, 43 | 41, 41 |

**Neither was kept.** Applying in lots was expected to save a sixth, and saved at most 5%. Feeding a follower by ticks halves its cost. But with one follower to spare beyond the quorum, that is 0.1 of 4.5 cores with five replicas, and nothing with three.
With none to spare, every commit waits for the slowest disk of its quorum, and each confirmed entry is on a bare majority for 25 ms.

## Idling

Each node's messages were counted by method for 10 s. Two things were larger than the design said.

| Found | Change | Gain by itself |
| --- | --- | --- |
| A follower heard 34 to 38 Raft messages a second, not 13. Each follower checks its contact every 300 ms, and each check made the leader send a heartbeat to all. | A check is answered by the messages that go anyway, and any heartbeat counts as the idle one. | 13 heartbeats a second fewer to each of four followers, by count. Not timed apart. |
| Six timers on the log's main loop each woke it apart, 100 times a second in all. Each tick summed up the whole log twice, to learn one index, which was 6% of the idle loop. | Timers fall on one grid of 25 ms, with a random offset for each process, so that nodes do not bid for the lead together. The log keeps that index. | 40 wake-ups in place of 100, by count. Not timed apart. |

The election timeout is unchanged. The first change shifted a fault test's events, and so showed [an older bug](bugs/slow-backlog-moves-the-lead.md).

On 32 cores the idle log fell from 0.37 to 0.30 cores, and the ledger from 0.19 to 0.18, in one run that also had new features.

What is left of an idle log node is spread thin: its main loop 17 to 27 ms a second, checking stored objects 8 to 11, verifying each block 7, and reading its keys 2. A ledger replica also answers about 35 polls a second from gateways, watches and peers.

## Four lanes

Four lanes and shards took 9.2 cores for the same 6,000 a second, of which 1.6 were the compilers of 24 replicas. The metrics showed two causes besides the number of processes.

| Found | Change |
| --- | --- |
| The log handled 5,944 pieces a second, against 410 with one lane. Each connection brought four payouts in a beat, and it took eight to be read on the beat. | Two are enough at the log, since the second would wait for the next round anyway. |
| The shards made 576 rounds a second for the lanes' 239. A settlement waited 8 ms for a claim to ride with, and claims came 20 ms apart. | While claims keep coming, it waits 25 ms. |

Afterwards the log handled 1,883 pieces a second, and its fronts fell from 169 to 129 µs a payment. The shards made 269 rounds, and their loops fell from 210 to 155 µs. The whole was 7.6 cores.
Those are single runs on 32 cores, and the first had the larger young spaces of the next section.

## The p99

Disks were the first guess, and a wrong one: 99% of commits took under 5 ms. It is the collector. Nodes that share a machine use G1, and a payout passes through four of them.
These are single runs on 32 cores, with five replicas and slow banks. Pauses were counted over about 40 s.

| Young space | Added p99, ms | Pauses of the gateway; of the bank | Longest pause of a log node, ms | The same in lists |
| --- | --- | --- | --- | --- |
| **512 MB, 4 threads** | 34 | 5 of 22 ms; 5 of 26 ms | 52. The leader had 17, of 21 ms. | 36 |
| 2 GB in the log and 1 GB elsewhere, 8 threads | 27 | 2 of 35 ms; 2 of 25 ms | 49 | 275 |

The larger space paid 8% more in lists, but a pause of 275 ms is nearly an election timeout, so it was not kept. ZGC has no such pauses, and is what a node gets on a machine of its own. On a shared one it [cost the log a core](paced-rounds.md#why-the-log-kept-three-cores).
