# Release 0.5.0 on one machine

**Problem.** The payment path was rebuilt for short stalls, and each role was trimmed. Each change had been timed by itself, mostly on busy cores. The whole had not been timed against its goals.

**The worst stalls are about a third as long, or less, and a payment on a new log is no cheaper. Each of the ten goals that were timed against 0.4.0 is missed.**

Each series had a fresh virtual machine with 32 cores, on which the builds took turns, three times each. [The manual](../docs/performance.md#one-machine) has the commands. No run gave a wrong answer or left a payout unfinished.

## Cost, on a new log

This is 300dca3b against 3aa52690, which is release 0.4.0. Ratios are of medians. The prototype's figures are from another day, and it keeps no archive.

| | 3aa52690 | 300dca3b | Ratio | Goal | Floor |
| --- | --- | --- | --- | --- | --- |
| Servers' cores at 6,000 singly, five replicas | 4.29, 4.27, 4.95 | 4.41, 4.37, 4.82 | 1.03 | 0.6 | 2.1: the prototype's 1.3, and 20 µs on each of seven archives |
| Servers' µs a payment in lists, with the board | 207, 200, 181 | 237, 207, 227 | **1.13** | 0.6 | 140: the prototype's 40, and five archives |
| Most in lists, thousands a second | 73, 78, 93 | 79, 93, 75 | 1.0 | 2 | 175: 32 cores at that floor, with 42 µs for the bank and the generator |
| Most singly with a p99 under 100 ms, thousands | 45, 45, 45 | 45, under 30, 45 | 1.0 | 2 | the prototype's 120 to 202 |
| Idle cores | 1.36, 1.26, 1.46 | 1.26, 1.20, 1.41 | 0.93 | 0.4 | the prototype's 0.1 |
| Seconds that the host kept the cores waiting | 38, 5, 361 | 79, 753, 247 | | | |

The rates singly rose in steps of 15,000 or more, so that row would hide a gain of under a third. The 20 µs of an archive is an estimate, and puts the goal for lists below their floor.
PostgreSQL 18.6 ran after each run of 300dca3b, with random ids and phases of 10 s.

| µs a payment | Singly at 6,000: 3aa52690 | 300dca3b | In lists: 3aa52690 | 300dca3b |
| --- | --- | --- | --- | --- |
| log | 303, 302, 345 | 307, 307, 331 | 96, 90, 83 | 104, 93, 101 |
| watches | 80, 76, 90 | 92, 92, 98 | 40, 40, 39 | 60, 51, 56 |
| gateways | 97, 98, 115 | 85, 85, 100 | 36, 41, 35 | 41, 37, 41 |
| ledger | 131, 132, 156 | 145, 141, 153 | 24, 18, 16 | 20, 16, 18 |
| board | 95, 96, 110 | 94, 96, 107 | 11, 12, 9 | 13, 9, 12 |

- **The watches are most of the loss in lists.** Their collectors take 10 to 13 µs, where they took about 5 or less. A watch with room now has ZGC, [since every grant waits for it](beside-a-file.md). That change was not undone to confirm it.
- **The largest savings are not in these runs.** [Cheaper counts](an-old-account-read-once.md) need old accounts, [arrays](what-outlives-a-collection.md) need slow banks, and [one uploader](one-uploader.md) needs object stores.
- **What is left is flat.** In lists the gateways' loops take 22 to 28 µs, the compilers 14 to 18, and no other kind of thread over 16. At 6,000 a second the cost is [waking](cost-of-waking.md), and so it is [when idle](what-an-idle-cluster-costs.md).
- **Lists leave 8 to 10 cores idle.** The generator keeps 10,000 payouts out, and each takes about 0.1 s, so it may be the limit. More were not tried.
- 3aa52690 refused 5,500 and 5,600 rows as `overloaded` in two of its runs in lists, and 300dca3b none. Offered 80,000 singly, though, 300dca3b had a p99 of 361, 4,833 and 584 ms, against 252, 253 and 261.

These goals were not timed again:

| Goal | Result | Floor |
| --- | --- | --- |
| 200 million accounts cost 1.2 times none | Not known. It was 1.5 to 2 before the counts were made cheaper. | |
| Aged counts: 25 µs and 4 KB a decision | [22.7 to 24.5 µs, which meets it, and 4.2 KB](an-old-account-read-once.md#the-options) | 14 µs; 0.1 KB |
| The leader sends 2,000 bytes for a file's row | [About 1,600](what-outlives-a-collection.md#what-remains), without receipts, in one run at an estimated rate | 1,160 to four followers |
| An empty replica serves within an hour at ten years | [Projected: 48 to 64 minutes](an-empty-replica-in-an-hour.md) | 23 minutes at 10 Gbit/s |

## Stalls

This is the short day, with 91cc3e07, on a quiet host. [Two earlier pairs](where-the-time-goes.md#on-one-machine) were noisier.

| | 3aa52690 | 91cc3e07 | Goal | Floor |
| --- | --- | --- | --- | --- |
| Added p50 outside faults, ms | 80, 52, 50 | 38, 40, 40 | | |
| Added p99 outside faults, ms | 8,704; 960; 320 | 2,432; 216; 368 | 100 | about 33, as on a new log with no file |
| The longest such wait, s | 9.45, 1.29, 0.55 | 2.76, 0.39, 0.66 | | |
| Frozen leader, s | 3.28, 2.77, 3.94 | 1.15, 1.18, 1.11 | 1 | 0.4 |
| Frozen site, s | 25.9, 13.9, 2.09 | 2.33, 1.73, 2.92 | 2 | 0.7 |
| Power cut, s | 26.7, 24.1, 21.5 | 8.56, 8.92, 8.53 | 5 | 2.5, and the time down |
| The file, thousands a second | 12.8, 13.1, 14.4 | 19.0, 19.2, 19.1 | 20 | 20 |
| Cash-outs that were refused at first | 54,395; 39,681; 46,234 | 459; 90; 1,194 | | |
| The slowest seal, s | 15.4, 15.8, 15.3 | 10.3, 11.6, 11.6 | 30 | |
| The slowest statement of a long-serving worker, s | 2.6, 3.2, 3.1 | 4.3, 4.3, 3.1 | | |

The power cut's seconds were alike in all three runs. One without identities would also wait up to 12 s for a copy.

| Seconds after the cut | What happened |
| --- | --- |
| 0 to about 6 | The lane is down for at least 1 s, and then Java starts and the replicas open their state. The last is ready after 6.0 to 6.4 s. |
| 6 to 9 | A cold leader logs at most 4,900 a second, which is less than the cash-outs that come. Banks get at most 2,900 a second. The oldest cash-outs are paid at the end of this. |
| 9 to 13 | It logs 7,000 to 18,000 a second and then more, and the backlog drains. Cash-outs that fall due at 13 and 14 s wait 0.3 s at most. |

So the stall is [a start](a-start-side-by-side.md) of 6 s and 2.5 s of cold code. A frozen leader's 0.7 s over its floor fits [a successor that compiles](a-takeover-traced.md). **The frozen site and the calm's p99 were not traced.**
Both builds' first runs had much the worst p99, though the host withheld little. The file sent all its rows, the last of them after the 200 s.

A plain HTTP client was not timed here. In the simulator it [still stalls for longer](../docs/known-issues.md).

## Against the first baseline

fa6155a is the first commit that paid end to end. Each build ran its own `tallyway bench` on its own default cluster, with banks that answer at once. So fa6155a makes two calls for a payment, and f310da14 one.
The three loads ran in this order on one cluster, for 15, 10 and 10 s, after 20, 5 and 8 s of warming up. Nothing was refused.

| | fa6155a | f310da14 |
| --- | --- | --- |
| `--rate 6000`: p50, ms | 6.6, 5.4, 5.0 | 12.9, 11.6, 11.5 |
| p99 | 162, 63, 26 | 26, 24, 23 |
| the longest | 245, 156, 166 | 46, 39, 36 |
| `--rate max --concurrency 512`, thousands a second | 25.4, 29.6, 29.4 | 24.8, 25.4, 24.0 |
| `--rate max --batch 100 --concurrency 100`, thousands a second | 76, 98, 107 | 86, 107, 104 |

**The typical wait has doubled, the tail is shorter and steadier, and lists are as quick as they were.** A payout now also waits for [paced rounds](paced-rounds.md) and for the ledger's witnesses.
With 512 requests out, the rate singly only follows the wait, and is neither build's limit.

## The feed and the index

`scripts/feed-figures` ran three times with f310da14, and three times with b2da313c on another machine.

| | f310da14 | b2da313c |
| --- | --- | --- |
| Paid a second, thousands | 54.5, 54.6, 54.5 | 51.7, 54.6, 54.6 |
| The worst age of an event, s | 1.0, 0.8, 0.9 | **11.6**, 0.8, 0.9 |
| Of 1,870,000, unread 8 s after the load | 276, 91, 201 | 453,228; 145; 136 |
| Unread 5 s after the generator had ended | not counted | 173,228; 0; 0 |
| A reader that is behind, thousands a second | 84, 87, 87 | 75, 79, 79 |
| The index's worst lag, s; searches refused | 3.3, 2.0, 2.3; none | 4.9, 2.3, 2.5; three in the first |

So both keep up with 55,000 a second in five runs of six. The second series was run to tell whether the few hundred unread events were late or lost, and they were late.
Its first run also refused 2,521 payouts at first, and took a fifth more processor time. It was not traced. Its reader was still taking full pages when the script's 5 s ran out, so that run does not show a whole feed.

## Stops

`scripts/stop-figures` with f310da14, in ms. A command's time includes starting Java. The first `POST` meets cold code.

| | None standing | 1,900 standing |
| --- | --- | --- |
| `POST /v1/stops` | 112, 140, 120 | 62, 57, 62 |
| `DELETE` | 71, 44, 72 | 68, 81, 67 |
| `GET` | 22, 18, 18 | 37, 27, 34 |
| `tallyway stop` | 782, 690, 713 | 750, 754, 729 |
| `unstop` | 686, 722, 647 | 750, 800, 703 |
| `stop --list` | 739, 680, 709 | 751, 792, 826 |

Sixteen callers ordered the 1,900 in 14.0, 13.5 and 13.2 s. What standing stops cost a payout was not timed.
