# Why payments stalled on an old log

**Problem.** In [the one run](a-billion-decisions.md) with 200 million accounts, payments waited up to 23 s, and 6.5% were unfinished beside a flood of cold demands.

## Lists: fresh memory, and a queue that serves the newest first

A log of 200 million accounts and 204 million decisions showed such waits, with three replicas and every node on seven cores. In four runs a new cluster paid 5,400 to 8,000 a second of 10,000, and waits reached 31 to 40 s.
Minutes later one of those clusters paid 19,600 a second for 10 s, and nobody waited over 0.8 s. So the size alone was not the cause.

In a slow run, `perf` put 26% of a replica's and a watch's time in the kernel, zeroing fresh memory, which is dear in a virtual machine. Compilers took a fifth of all time.
By arithmetic a decision allocates about 50 KB in copies of its bucket. G1 answered the many collections by growing to 2 GB, for 370 MB of live data.

The longest waits lay on a plateau at 30 s while medians were 1 to 8 s. That fits [the client's queue](pushing-back.md): it sends its newest request first, so the oldest wait out their time limit while the cluster is short of processors.

| Option | Result |
| --- | --- |
| `-XX:GCTimeRatio=2` | The heap reached 1.0 GB in place of 2.0. It paid 8,000 a second against 7,300, in one run each, and the longest wait stayed. Not taken. |
| Read and hash buckets in reused buffers | Not built. It is the next thing to do. |

**So this cause is understood and not removed.** On 32 quiet cores the long waits did not return in six runs, three of them on the old code. The first run's host had withheld an eighth of the processors.

## Three faults that reading found

**Every node answered every demand of a flood.** A replica joined in once a demand was 3 s old, and a watch at once. In a flood all demands get that old, so even the leader fetched them, and each pass answered them again.
Now a turn grows by 3 s for each 100 open demands, up to 30 s, and watches wait twice that growth. A pass skips the answers that the board has queued, unless the oldest has not moved or they were skipped five times.
Sharing demands out by hash was not built: a dead replica's share would wait a whole turn, and every follower would be slowed.

**A seal took all 16 threads that fetches of accounts share.** Seals and the sweep now have their own, half as many as the cores, from 4 to 16.

**After a preload or a conversion, the counts grew to twice their size.** Each round rewrote every 14th tile, so the front of the stream was freed only after the last round. By arithmetic that is 10 GB more within 25 million decisions.
The sweep now rewrites the oldest bases. In `CountsMapTest` a map of 25,000 accounts stays under 1.2 times its size, which the old sweep fails. It was not measured at full size.

`ReadsTest`, `DemandsTest` and `MirrorTest` also fail without their fixes.

## Figures

A billion decisions, 200 million accounts and five replicas on 32 cores, three runs each in turn. Each run starts a fresh copy, pays lists of 100 at 20,000 a second, and then pays 6,000 single payouts a second beside 50,000 cold demands in 30 s. That is the first run's rate for a quarter of its time.

| | e795ae19 | 041444d8 |
| --- | --- | --- |
| lists after 30 s: µs a payment | 867, 875, 853 | 842, 901, 906 |
| their p99, ms | 458, 361, 287 | 212, 168, 230 |
| their longest wait, ms | 502, 444, 509 | 286, 207, 314 |
| lists half a minute later: longest wait, ms | 190, 219, 182 | 165, 162, 299 |
| beside the flood: p99, ms | 6,537 | 174, 117 |
| longest wait, ms | 7,594 | 342, 188 |
| payments refused at first | 8,353 | 0, 0 |
| reads from the store | 200,000 | 73,000; 81,000 |
| slowest answer, s | 39 | 43, 47 |
| one worker's demand amid the flood, s | 11 | 33, 38 |

In three of the six runs the flood filed nothing, and my command had discarded its message. Probably `--cold` met a file that a busy node had just deleted, at which it gives up. So the flood has one old run and two new.

No fix was timed in a build of its own. Lists meet no demand, so their gain is probably the seal's threads, and it shows only in the first minute. The flood's gain mixes the turns and the skipped answers.

**Cost.** One follower answers more slowly than seven nodes did, so 35,000 demands were open in place of 10,000, and a worker's demand in a flood waits three times as long. A second follower still joined in after 30 s. Each dead follower adds 30 s, of the 600 allowed.

## The old log's goals

Figures with a star are of 041444d8. The others are single earlier runs: 7ccaaf9c at 100 million, and otherwise 37add999. Accounts are a fifth of the decisions. All nodes shared one machine and one page cache, the stores were test stores, and no preloaded decision was a payout.

| Goal | 10 million | 100 million | A billion | Verdict and cause |
| --- | --- | --- | --- | --- |
| 220 and 180 bytes a decision | objects of 200 each | 200 | 206 | Missed: a payout takes about 260, and 250 to 265 on a watch. Tags, ids and keys do not compress. |
| under 1 TB on a node | not measured | 2.1 GB | 17 GB | Missed: 1.8 TB at the target, half of it fingerprints. |
| default heaps | yes | yes | yes* | Met. |
| a lane restarts within 1.2 times an empty one's 5.4 s | 3.3 s, with no load before | 6.4 s | 4.0 s | Met. |
| a payment within 1.2 times an empty log's 433 µs | not measured | 1.03 | 1.9 to 2.1* | Missed, and with half of the 2 billion ids. Each of seven archives reads a 9 KB bucket twice and hashes it. |
| an empty replica in 5 minutes, and an hour at the target | 5 s | 20 s | 116 s | Met at a billion. Missed at the target: 1.8 TB at 200 MiB a second is about three hours. |
| a cold statement in 2 s | 1.4 to 1.6 s | 1.6 to 1.7 s | 2.0 to 2.3 s | Just missed. Its 16 requests in turn take 1 s. The growth was not profiled. |
| 200,000 cold demands in time, while paying | not run | not run | all within 207 s, but payments stalled | Payments no longer stall beside 50,000*. The full number was not run again here. |
