# The real day

## The questions that only more machines answer

One machine of 32 cores cannot hold 300 warm gateways, five replicas with a page cache each, and 55,000 payouts a second at slow banks.
Its "sites" are relays, and its nodes share one set of files. So these are open:

1. Does one lane carry 20,000 cash-outs and a file of 35,000 a second, on a billion decisions and 200 million accounts, across three sites?
2. How long does each fault then stall a cash-out?
3. How do release 0.2.1 and replicated PostgreSQL compare at 6,000 a second on those sites?
4. Do 8 lanes and shards carry 7 times what one does?
5. Do the promises hold when machines lose their unsynced writes?

[The manual](../docs/performance.md#separate-machines) has the answers to the first two, and [the earlier figures](figures-of-earlier-builds.md#at-aec457d3-on-separate-machines) those to the next two. The fifth is yes, below.

## One command

Every machine runs the same program, and does its own part by the clock. The other design was a controller that logs in to each machine. It needs credentials, and cannot reach a site that it has cut off.
A cut is a route to loopback, since the machines had no packet filter.

## What each trial showed

| Trial | Result | What followed |
| --- | --- | --- |
| The target's load, 300 gateways, the old log | Collapse within 15 s. The ledger changed leader every few seconds, and the client threw. | [Seven gateways share the work](bugs/many-gateways-bury-the-ledger.md), and the client's fault was fixed. |
| The same load, 9 gateways, a new log | 19,950 cash-outs and 25,200 of the file a second; p99 704 ms | So the path itself can carry the cash-outs. |
| The same with faults | Leaders handed over every few seconds. After the power cut, waits lasted minutes. | The engine was 0 ms from every site, which no network allows, and which fooled the rule for distance. It moved beside one site. |
| The target's load on the old log, with the first trial's backlog | 9,900 cash-outs a second, none of the file, waits of 240 s, and 793,000 unfinished | [A busy leader keeps the lead](bugs/busy-leader-hands-over.md). |
| 6,000 cash-outs and the file | Up to 18 s and 64 s with no fault, in two runs. A power cut: 53 s, and a seal of 21.5 s. | [The file gives way](bugs/file-outlasts-the-shortest-wait.md). The next run's longest was 0.64 s. |
| The same for 20 minutes, at aec457d3 | The manual's table | |

The wrong guess was that 300 gateways would only add capacity. The leader's machine is the limit on the old log: 6.6 of its 8 cores were busy, 2.8 of them in the kernel and the tunnel.
In its profile, reading files was 11 to 24%, and the collector 8 to 15%. A follower that had not led for long had 0.2 of its 6 GB of fingerprints in its page cache.

The power cut lost no unsynced writes, because a replica's 17 GB did not fit the volume that can lose them. The fingerprints lay on a loop device, which makes their reads dearer. The test stores' disks were nearly full at the end.

The comparison and the lanes were also timed at aec457d3. The first comparison was void, since its timetable ended the nodes while 0.2.1 was still behind: it had paid 4,499 a second with a p99 of 22 s.
For the same kind of slip, the first series of lanes lost its runs with 8, and the second those with 1. With 8 lanes no machine was full, and the limit was not found.

## Real loss of power

At 1bce7424, the promise check drove 3,000 decisions a second for four minutes, with seed 83117. Each of three machines lost its unsynced writes in turn, and then all together.
It passed, with no violation among 719,798 decisions. The longest wait was 36.8 s, and 29.3 s outside the recorded faults, which was not traced.
A first attempt was void: the copied keys had never been synced, so the first cut emptied them.

## Each goal

| Goal | Figure | Floor |
| --- | --- | --- |
| 20,000 cash-outs and a file of 35,000 a second, on the old log | missed: 6,000 and 20,600 | not computed |
| Added p99 under 100 ms outside faults | missed: 800 | two rounds, 60 |
| A stall of 1 s: frozen leader; site; store | 6.7; 14.1; met, 0.75 | the election timeout and three rounds, about 0.4 |
| A stall of 5 s for a power cut | missed: 36.9 | up to 12, the [check for a copy](cloned-lane.md) |
| Nothing paid twice, no seal or proof late, the bond whole | met | |
| Three sites at 6,000: p99 under 90 ms | missed: 110 to 168 | 60 |
| 8 lanes carry 7 times one | missed: 5.5 | 8 |

The other goals stand with their figures in the entries on [the path](whole-batches.md#after-the-second-pass), [stalls](payouts-in-flight.md#each-row-against-its-floor),
[the old log](stalls-on-an-old-log.md) and [records](records-index.md). [Each promise](promises-of-0.3.0.md) has its test and result.

## The three next changes

1. **Answer repeats on the plain path.** After a fault, every payout in flight is sent again, and each reads and signs its batch from the disk. That was a quarter of a collapsed leader's time, and is probably why a backlog feeds itself.
2. **Make an old account cheap.** Each decision reads and copies its bucket, about 50 KB of garbage, on every replica and watch. Reuse those buffers, and have followers keep the fingerprints in their page cache.
3. **Put the real day in the simulator,** with a cost for each message. All the collapses above were feedback between rules that each pass their own tests.
