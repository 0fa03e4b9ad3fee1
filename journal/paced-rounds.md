# Pacing the log's rounds

**Problem.** A round left as soon as the last returned, and cost about 2 ms of processor time across the cluster however little it carried. So every saving was spent on more rounds.

Figures marked *quiet* are single runs on a 32-core machine, with five replicas, slow banks and 6,000 single payouts a second. Other roles changed between those runs too. All other figures are from four cores of a busy machine.

## When a round leaves

| Rule | Result |
| --- | --- |
| 5 ms after the last round | In the trial before this work it saved 30% by itself. But connections are now read on a fixed beat, and a gap that drifts against the beat adds a second wait. It was not built again. |
| 1 ms after each beat | The log's rounds fell to 227 a second, and the servers from 12.4 to 9.6 cores (quiet). Once connections were read on the beat, the added median was 28 ms. |
| **When the loops have brought what they read** | The added median was 14.7 ms and the p99 36 (quiet, with the ledger paced too). |

The fixed millisecond was a wrong guess. A loop needs 30 to 80 µs for each of the 15 payouts that it reads on a beat. Once one loop was late, its payouts left at the next instant, and from then on every loop's payouts just missed a round.

So `Pace` waits for as many submissions as the last round had, for at most 1 ms after the first. A light or full round does not linger. The gap grows by a beat with each lane, up to four, which adds 10 ms to the mean wait with four lanes. That setting was not measured.

## What a round sets off

| Change | Effect |
| --- | --- |
| A commit notice waits 25 ms while commands come closer together than that. | Under load, none is sent. A first version always waited 25 ms, which also slowed every join and seal of a quiet group. |
| Entries that are being answered stand in for heartbeats. | Each follower is spared 40 messages a second. A follower with a slow disk still gets them, since an append's answer waits for its sync. |
| Raft's files are filled a page at a time. | The earlier trial saved 12% of a follower. It was not timed again. |
| An idle follower gets a heartbeat every third tick. | Idle heartbeats fall from 40 to 13 a second. The timeout is unchanged, so an idle leader is missed after a stall of about 225 ms, not 275. |
| Replicas that are near each other time their round trips twice a second, unless they lead under load. | An idle group of five sends 40 such questions a second, not 200. |

Between two quiet runs on either side of the last two, idle cores fell from 0.42 to 0.33 in the log, and from 0.31 to 0.17 in the ledger.

## Why the log kept three cores

These are µs a payment over all five replicas (quiet).

| | Paced only | With frames, Netty alone and G1 |
| --- | --- | --- |
| Front loops | 180 | 56, and 23 on the loop that sends frames |
| The collector | 170 | not among the dearest threads |
| Replicas' loops | 139 | 98 |
| Fetching counts | 70 | 16 |
| Sealing | 43 | 26 |

The front loops woke for every request, at 35 to 50 µs a time. ZGC collected every second on each replica. Each round also woke a thread to fetch counts on each replica.

What is left is still paid by the round: about 0.6 ms on each replica's loop. On a follower, the write and its sync are a quarter of that, taking and applying the entries a quarter, and the reply and the poll a fifth.

## Not built

- **Feeding only a majority at once.** The prototype saved 0.3 of 2.1 cores that way. But a commit would wait for the slowest of three syncs, in place of the third of five, and the p99 is already over its goal. It was [measured later](cost-of-waking.md#a-raft-round).
- **Syncing on the leader's loop.** A slow disk would stop its heartbeats.

## What can stall a replica's loop

[One run in nine](cost-of-the-fixes.md) stalled for 6 s. Later, the code from before this work stalled in two of three runs. The cause was not found. These are the waits that reading the code showed.

| Wait | When |
| --- | --- |
| A follower's own sync | It syncs small frames on its loop while its disk has been quick. So the first slow sync holds the loop for as long as it lasts. |
| `LaneStore.writeLot` | The writers are 524,288 decisions behind, which is 87 s of that run's load. |
| `IdIndex.claim` | A command's look-up is older than the ids in memory, as in a replay. |
| `Ordinals.next` | An account has left memory since it was fetched. |
| `LaneStore.seals` | A seal is not among the recent ones, as after a restart. |
| Opening or closing the store | A start, a stop or a repair. |
| A line of logging | The log file's disk is stalled. |

Applying also pauses, without blocking the loop, until a command's counts are read. Of all these, only that, the first and the last can happen in a steady run. Each needs a disk that stalls for seconds, which would stop the quorum's syncs anyway.

A short stall could also feed itself, as [clients sent their work again](plain-payouts.md#overload).
