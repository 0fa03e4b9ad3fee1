# A lane's start, step by step

## The problem

A power cut should stall a cash-out for 5 s at most. On separate machines it took 13.5 s, with 200 million accounts and five replicas of 8 cores. The floor is about 2.5 s and the time that the lane is down.

## The account on separate machines

This is one run, before the changes below, from the nodes' output and each thread's processor time. The floors are estimates.

| Step | Took, s | Floor, s | Why |
| --- | --- | --- | --- |
| Down | 2 to 3 | | The trial drops each machine's page cache. |
| Java, the configuration, the log and the store, until the port is open | 3 | 1 | One step after another, with half of the cores idle at first. |
| Applying the log again | 3 | 0.5 | It is up to 32 MiB, and what came during the last save. Over 7 cores of 8 were busy, and the disk was 80% busy with cold counts. |
| The roll call and the election | beside that | 0.2 | |
| A far leader, and its hand-over | 2 | 0 | The elected replica was beside the engine. It gave the lead to a far one that had finished its replay 0.5 s sooner. |
| The tenure, and a cold leader's first payouts | 2 to 3 | 0.5 | Compilers took 2 to 3 cores. |

During the replay the compilers took 1.4 cores, reading counts 2, and [getting the heap](starting-fast.md#the-heap) 0.7. Refusing payouts took 0.9, and the object stores' library and the packer about one between them.

## The account of one replica

One replica with 20 million accounts was started alone on a cold page cache, with ZGC and four cores. Its threads were sampled every 10 ms, in one run each.

| Milliseconds from the main method until | In turn | Side by side |
| --- | --- | --- |
| the configuration is read | 690 | 610 |
| its TLS key is checked | 1,290 | 890 |
| the replication log is read | 1,850 | 1,690 |
| the store is open | 3,010 | 2,000 |
| the HTTP port is open | 3,800 | 2,070 |

The main thread had waited 1.3 s to open the peer port, because that is done on the loop that was opening the store.

## What was changed

| Change | Gain |
| --- | --- |
| The store opens on a thread of its own, beside the log. The code that checks a TLS key starts with the other libraries. | The HTTP port opens after 2.39, 2.55 and 2.47 s, against 3.13, 3.23 and 3.52, in turns on four cores. In the samples above, the key's check is about 0.2 s of that. |
| The roll call is held while the store opens. | In simulated time a follower that takes 10 s to open delays the election by nothing. |
| A replica dials a peer as soon as it hears its roll call. | Up to 250 ms, by the pause that it skips. Not timed. |
| A new leader asks for its peers' heritage at each review, and not every 400 ms. | Up to 350 ms, in the same way. Not timed. |
| [Four of five go on](one-replica-absent.md) after 1 s. | All that the slowest is late beyond that. |
| A replica that is still applying its log hands over to another site only if it has over 1.5 s to go. | It avoids the second cold leader above. A test forces that case; it was not timed on machines. |

**The first gain mostly did not reach the payouts.** On four cores the replay ended after 4.2 to 4.4 s either way, since the start needs 15 s of processor time. On a young log, with 8 cores a replica, the longest wait was 5.1 to 6.3 s against 5.3 to 11.2, and the worst run of each had lost processors to its host.
So that shows no gain. An old log's store takes longer to open, and that is where one is expected.

## Java's settings

[`compare`](../experiments/profiled-cache/README.md) killed three replicas of 8 cores each under 6,000 cash-outs and a file of 10,000 a second, on a young log. The profiles came from a real leader under that load. Each row has three runs, in varied order, and no answer was wrong.

| | Ports open, s | Ready, s | Longest wait, with 1 s down |
| --- | --- | --- | --- |
| ZGC and the plain archive, as shipped | 1.4 to 1.7 | 2.6 to 3.2 | 6.3, 5.5, 5.1 |
| ZGC and a cache with profiles | 1.7 | 2.4 to 3.1 | 4.9, 5.1, 5.4 |
| the same, compiled eagerly | 1.6 to 1.7 | 2.4 to 3.0 | 5.4, 5.1, 5.1 |
| G1 and the linked cache | 1.2 to 1.3 | 1.9 to 2.1 | 4.3, 4.0, 4.0 |
| G1 and a cache with profiles, without compressed pointers | 1.0 to 1.2 | 1.9 to 2.6 | 4.8, 4.6, 5.4 |

The guess was that [profiles had failed](short-restarts.md) only for lack of spare cores. With them they still gain nothing that three runs can show.
G1 gains a second, but its pauses of 100 ms and more come all day, so a log on a host of its own keeps ZGC. How much of that second is the linked cache, which ZGC cannot use in this Java, was not measured.

## What else was tried

Reading the replay's log and counts further ahead, in a sliding window, showed no gain in three noisy runs. Leaving out the heap's backing, or the check of the class cache, changed one run each by under 0.2 s.

## What stands in the way

The goal is missed. What is left, largest first:

- **The replay.** Saving after 8 MiB would shorten it by about 2 s. But RocksDB would write four times as many tables, and its compactions already take half a core at times. That cost was not measured, so the limit stays.
- **A cold leader.** About 2 s pass from a replica's being ready until the banks execute at a quarter of the rate. The banks take about 0.6 s of it, and the rest was not traced.
- **Work that could wait:** the object stores' library and the packer take about 2 s of one core. Put off, they would fall into the backlog, where the cores are as full.
