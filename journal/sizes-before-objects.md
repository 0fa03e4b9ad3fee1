# Sizes while every node kept all history

These were the manual's figures up to release 0.2.1. The counts were on the heap, and a preloaded log kept one entry in 200.

## What to provide

The design load is 40 million decisions a day about 9 million accounts, and 6,000 a second at peak.
Figures are for one node. **Bold** ones are [measured](#how-it-was-measured); the rest are arithmetic from those.

| Role | Nodes | Cores at peak | Memory | Disk a year |
| --- | --- | --- | --- | --- |
| log | 5 | **3 to 5** leading, **1.2** following | **2.6 GB**, with **0.5 GB** of live heap | 6.8 TB, at **465 bytes** a decision |
| watch | 2 | **0.2** | **1.1 GB**, with **0.5 GB** of live heap | 6.3 TB, at **430 bytes** a decision |
| ledger | 5 | **1.1** | **0.4 GB** | 13 GB, at **0.9 bytes** a claim |
| board | 7 | **0.1** | **0.3 GB** | 13 GB, at **420 bytes** a window |
| gateway, one of 3 | 3 | **1.5** | **0.3 GB** | none |
| gateway, one of 300 | 300 | **0.05** | **0.15 GB** | none |

The journal of ids adds **63 bytes** a decision to each log node and watch, or 0.9 TB a year.
The bytes are for single decisions over 9 million accounts; lists take less. A gateway keeps no data, but those of a bank that
takes files need a shared directory.
Add 2 GiB of disk to each board, log and ledger node for its replication log, and leave a log node room
for a second copy of its state, which a repair needs. A log node that takes its whole heap needs 2 GB more than that heap, and such a gateway 3 GB. Memory beyond these figures
serves as page cache, which makes proofs faster.

Ten times the load is 400 million decisions a day and 60,000 a second. This table is all arithmetic, for
4 lanes, 2 shards, and decisions sent in lists.

| Role | Nodes | Cores | Memory | Disk a year |
| --- | --- | --- | --- | --- |
| log | 20 | 8 | 4 GB | 17 TB |
| watch, as 4 processes each | 8 | 1 | 1.3 GB | 16 TB |
| ledger | 10 | 4 | 1 GB | 66 GB |
| board | 7 | 1 | 1 GB | 53 GB |
| gateways | any | 15 in all | 0.3 GB each | none |

## How it was measured

Unless a section says otherwise, the figures on this page are from builds up to release 0.1.0, with two calls for each payment and banks that answer at once. They leave out
what the log keeps in order to pay by itself, which includes about 40 bytes a decision. They include threads that polled, so later
builds use fewer cores.

Unless a section says otherwise, all nodes and the load ran on one 32-core machine with 125 GB of memory and one disk, and each figure
is from one run. Where a load average is given, the machine was **shared with other heavy work**; above 32, threads wait for
a core. So those waits are longer than a quiet machine would give, and small differences mean nothing.

A **leaf** is one decision in the log's tree, and a **subject** is one account.
The **billion-leaf log** has 1,000,097,280 leaves, 9 million subjects and 2 million windows, of which 954
are not void. It took 591 s to build and 47.5 GB, with shortcuts
that apply to every figure below: it was built offline, all nodes share its files, only 5 million entries
are kept, and the watches never downloaded it. Its id index had 300 million made-up ids, but 30 million
for the floods and the table of growth.

## A billion decisions

| Load 55 to 60 | Log replica | Watch | Board node |
| --- | --- | --- | --- |
| Files | 315 | 68 | 20 |
| Disk | 46.6 GB, of which ids 10.5 | 36.1 GB | 0.85 GB |
| Live heap | 510 MB | 506 MB | 12 MB |
| From a kill to serving again | 3.3 and 3.9 s | 4.4 s | 2.0 s |

| Proofs from one log replica | A second | Reads each | From the disk, each |
| --- | --- | --- | --- |
| cold: 200,000 slots all over the tree, 100 to a request | 12,700 | 14 | 79 KB |
| warm: the same slots again | 66,000 | 13 | 0.5 KB |

Reads are system calls, the node's other work included. "Cold" empties this machine's page cache, not its host's.

| Statement, fetched and verified; every entry is in a different place | Time |
| --- | --- |
| 1,001 entries, by `scale proofs` | 0.24 s cold, 0.06 s warm |
| 1,000,174 entries, the same | 17 s |
| 1,001 entries, cold, by the `statement` command with its start-up* | 0.81 to 0.95 s; up to 1.8 s on shared cores |
| 1,000,013 entries by the command, with `TALLYWAY_JAVA_OPTS=-Xmx64m`* | 28 s, and 32 s with `--json`, in 200 MB of memory |

\* On a log of 100 million leaves, with all nodes on four cores, at load 55 to 135.

Growth, at 6,000 decisions a second for 30 s through three small gateways. The heap does not follow the leaves.

| Leaves | Subjects | Load | p50 | p99 | Log's live heap |
| --- | --- | --- | --- | --- | --- |
| none | the run's own | 90 to 180 | 3.8 ms | 22 ms | 80 MB |
| 100 million | 9 million | 30 | 2.8 ms | 33 ms | 516 MB |
| 1 billion | 9 million | 60 to 75 | 4.7 ms | 24 ms | 517 MB |

Catching up from an empty disk, both at once, on a complete log of 21 million decisions that took 6,000
more a second meanwhile (load 45 to 70; payments had a p99 of 17 ms):

| | Time | Decisions a second |
| --- | --- | --- |
| log replica, copying a peer's files | 33 s | 640,000 |
| watch, downloading and checking every entry | 55 s | 380,000 |

## Ninety million accounts

One lane, preloaded with 100 million leaves of 90 million accounts. All 13 nodes and the load shared three
cores with other work, so the waits say little. Each figure is from one run of the interim build.

| Measure | Result |
| --- | --- |
| 1,000 payouts a second in lists of 10, beside the demands below | p50 10 ms, p99 58 ms; none wrong or refused |
| 6,000 a second in lists of 100 | p50 33 ms, p99 396 ms; none wrong or refused |
| 1,427 entry demands for random tags in 45 s, through a watch | all answered, the slowest in 0.8 s; nobody convicted |
| Such an answer with its window's proof | 4.5 KB on average, and 6.4 KB at most |

These were scaled down: one lane and not four, one log replica and one ledger replica and not five of each, one gateway, 2,000 windows, 200,000 kept entries and
a million ids. The load ran for 30 s after its warm-up, and touched only the first 9 million accounts. The accounts were not scaled down.

## The flood

On the billion-leaf log, with repeats and forgeries. The flood convicts nobody, and no forgery is taken. A seal
is timed from its window's reservation, which is about 2 s before the window closes.

| Demands | Load | Result | Slowest seal | Writes a second | One more, through a watch |
| --- | --- | --- | --- | --- | --- |
| 200,000 together, cold; three board nodes and a log replica killed halfway, both leaders among them | 30 to 60 | all answered in 262 s | 3.6 s | 18.7 | 0.3 s |
| 2 million together, sent again for 90 s | 60 to 90 | 110,000 filed in 124 s; the rest queued or told to retry | 3.1 s | 19.3 | 0.2 s |
| 200,000 over an hour, cold, [during payments](#all-at-once) | | each answered within 0.6 s | 3.2 s | 5.9 | 0.2 s |

## 300 gateways

`scale race` with 300 processes, 50 on each of six 8-core virtual machines, over TLS and with an empty log. The
replicas have three 4-core machines, and the bank and the race one each. A changing 100 are cut off from all but
their callers and their bank, 9 times, for 7.5 and 22.5 s in turn.

| Measure | Figure |
| --- | --- |
| Presentations, of 1,006,000 receipts | 10,043,800, at 60,500 a second |
| Paid twice, or never | none |
| From a heal until the last of the 100 paid again | 1.0 to 1.1 s after a short cut, and 1.3 s after a long one |

The ledger holds 6 bytes for each settled claim, until compaction shrinks them to the figure [above](#what-to-provide).

## All at once

An hour at 6,000 decisions a second, singly, through 300 gateways, on the billion-leaf log, while 200,000 demands
come in, after a minute of warm-up. The gateways alone take 11 cores, so the machine is full.

| Wait of a payment, ms | p50 | p99 | p99.9 | Worst |
| --- | --- | --- | --- | --- |
| billion-leaf log, in the flood, one hour | 3.9 | **31** | 104 | 232 |
| empty and quiet, for 2 minutes after 5 of warm-up | 4.4 | 29 | 75 | 162 |

The p99 is 1.08 times the empty cluster's; the goal is at most 1.25. Of 21,960,000 payments, none is wrong and 48 are
delayed once. Nobody is convicted, and the slowest proof takes 0.16 s.

For these figures, the new files of the watches, the id indexes and one follower's archive are in memory, since the disk is too
small for the whole hour. Everything else is on the disk. The journal has the details.
