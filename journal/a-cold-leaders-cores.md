# A cold leader's cores

## The questions for separate machines

One shared machine cannot give a restarted replica 8 cores of its own under the target's load. So:

1. Between a replica's launch and the end of the backlog, what do its threads compute and wait for?
2. Does another collector, class cache or setting of the compilers shorten that, at the target's load?
3. What does a successor compile again, although it has practised?

## Method

These are [the real day's machines](where-the-time-goes.md#the-full-size) and load, with two lanes and 40 million accounts. Each run had several faults, 25 or 35 s apart, and the replicas started with other options after each power cut.
async-profiler sampled every thread of one restart and one takeover. A build with print statements timed the election and the tenure. Times count from the replicas' launch, and a stall also has the 1 s without power.

**Stalls of one build vary by about 0.5 s, mostly with the length of the replay.** One machine of lane 1 was always the slowest.

## One restart

This is lane 0's leader, at 3c1cfed4e with the first three changes below, and the range over ten elections.

| Until | Seconds | Range | What the time is |
| --- | --- | --- | --- |
| Java's main method | 0.3 | | The launcher, and checking the class cache. |
| the replication log is read, and the roll call begins | 1.00 | 0.9 to 1.6 | One thread, in the interpreter: the command line, the configuration, the log. |
| the state is open | 1.63 | 1.5 to 3.0 | The open window, the counts' change log and the newest ids. |
| the roll call is over | 2.44 | | It waits for the slowest replica's connections, and then takes two rounds. |
| a leader has committed | 2.71 | 2.3 to 3.5 | Four round trips. |
| its replay is over | 3.22 | 3.2 to 5.5 | About 0.9 s, and 2.4 ms for each of 240 to 750 entries. Each row reads a count from the disk, which is 80 to 90% busy. |
| a majority has replayed, and vouched for the lane | 3.65 | 0 to 1.8 later | |
| the tenure is won | 3.93 | 0.2 to 0.3 later | Four calls to the board, a commit and a block. |
| a second tenure, for a straggler | 4.35 | 0 to 0.5 later | |
| the first new cash-out is logged | 5.19 | 2.0 to 2.8 after the replay | About 12,000 repeats come first. |
| cash-outs are logged as quickly as they come | about 7.5 | | |

The guess had been that the election and the tenure were slow, at 1.4 and 1.0 s. **Both were mostly waits for other replicas' replays.** What is long is the replay, and the cold leader.

These are its core-seconds before any change. The machine had 0.5 to 0.7 of its 8 cores idle throughout.

| | To the end of the replay, 3.8 s | The next 2.6 s |
| --- | --- | --- |
| Compilers | 6.6 | 5.1 |
| Reading counts, the change log and the state | 5.1 | 0.4 |
| Handshakes with gateways | 3.5 | |
| [Getting the heap](starting-fast.md#the-heap) | 2.7 | 1.9 |
| The object stores' library | 1.4 | 0.1 |
| Seals, and packing ids | 1.9 | 1.0 |
| Repeats and new payouts | | 8.2, of which a fifth or more is in the interpreter |

## What was changed

| Change | Gain by itself |
| --- | --- |
| [One cold leader](one-cold-leader.md) | The 1.7 s of a far one, in the cuts that had one. |
| Only the two loops that payouts use greet the gateways. The other five had been left over from an earlier path. The parties' authorities are read once, and not for each handshake. | 320 fewer handshakes of 448. The front loops took 0.3 core-seconds before the election, from 1.8. |
| The object stores' library loads at its first request, and a log's upkeep of stores waits while the start keeps the node busy. | 1.4 core-seconds leave the replay. A demand that reaches the leader still loads it. |
| A straggler's tenure waits until the lane has moved its windows on. Until then, drawing it had stopped the payouts. | 0.15 to 0.5 s, in four of the seven elections that were traced. `RebootedLaneTest` forces it. |
| The leader's census names its tenure, so that a follower can say whether it held that before it has replayed. | 0 to 1.8 s, and 0.5 on average, by the trace's waits. |

**The second and third did not shorten the stall measurably.** It was 9.4 s before them, and 9.8 and 9.6 after, on longer replays. Elections ended about a second sooner, but the replay hides those.

At 7a75942f, which has all but the last and other work on the door and the ledger, the real day's power cut stalled for 7.4 s, against 9.7 on the same machines before. Its leaders' replays were short.

## What else was tried

Ten power cuts followed, 33 s apart, with every change above. These are lane 0's, whose machine kept its speed.

| | Entries to replay | Leads at, s | From then until 30,000 new cash-outs are logged, s |
| --- | --- | --- | --- |
| no change | 256, 341, 135 | 3.3, 3.4, 2.5 | 3.9, 3.8, 3.4 |
| the heap's backing pauses after 1.5 GB | 508, 243 | 4.6, 3.2 | 3.9, 3.6 |
| [the practice lane runs during the replay](../experiments/early-practice/README.md) | 33, 22, 208 | 3.1, 2.7, 3.4 | 3.7, 4.5, 4.3 |
| both | 59, 60 | 3.1, 2.8 | 4.0, 4.5 |

**The guess was that practice would move the compiling before the election, and it gained nothing.** It has under 2 s, on cores that are full already.

The last four cuts followed saves after 16 MiB, and not 32. The replicas then had 185 entries to replay on average, against 340, which is worth about 0.4 s. It was not kept: it misses the goal too, and its cost to the calm's tail was not measured.

Lane 1's two near machines were at times two or three times slower, though Linux showed almost no stolen time. In five cuts the winner handed over to a far replica, once although its neighbour had been serving for 0.3 s. Those cuts stalled for 8.7 to 9.7 s, but for one that met an earlier backlog.
**In two cuts a slow machine kept the lead, and the stalls were 19 and 27 s.** It logged 6,000 to 15,000 a second on full cores, and the engine refused 128,000 cash-outs as overloaded. A [busy leader stays](a-busy-leader-stays.md) unless its host is seen to withhold time, and nothing compares the machines' speeds.

## What stands in the way

The goal is 5 s from the launch, and the floor 2.5. It took 6.4 in the real day's run, and 7.7 to 9.5 in seven of the ten cuts above. These parts are from a sound machine.

| Seconds | Floor | Why |
| --- | --- | --- |
| 1.7 to an open state | 1.0 | About 7,000 classes are linked and run in the interpreter. ZGC cannot use Java 25's linked cache. |
| 0.8 to a leader, and up to 2 more for its replay | 0.7 | The roll call waits for the slowest of five. The replay reads one count from a cold disk for each row. |
| 1.7 until the repeats are through, and the tenure won beside them | 0.4 | 12,000 repeats meet the interpreter, while the compilers take 2 cores. The door starts at 128 KiB. |
| 0.5 to 1 while the rate passes the offer | 0 | The same. |
| 1.3 of the slowest cash-out's own way | 0.4 | It was at its bank for about 0.6 s before the cut, and its repeat takes 0.5 on cold code. |

Cold code is in every row, and the quick compiler alone took about 2 s off. A Java that keeps compiled code in its cache, for ZGC too, is the cure in sight.

## Java's settings

Each is one power cut, unless it has more figures.

| | First leader of each lane, s | Stall, s |
| --- | --- | --- |
| as shipped | 3.8, 5.4 | 9.4 |
| no speculation (`PerMethodTrapLimit=0`) | 4.1, 4.6 | 8.9 |
| the heap grows on demand | 3.9, 5.0 | 9.2 |
| a cache with the profiles of this very replica under this load | 3.6, 4.2 | 8.8 |
| the quick compiler alone | 2.5, 4.1 | 7.5 |
| generational Shenandoah, with huge pages and the linked cache | 9.9, 9.8 | 14.4 |
| no full profiling while the optimising compiler has work (`Tier3DelayOn=0`), on the later build | 4.1, 5.5; 4.1, 4.0 | 10.7; 9.3 |

Shenandoah was the hope, since it can use the linked cache and huge pages, and ZGC can use neither. Its state opened only after 5 to 7 s, which was not traced.

The quick compiler alone shows what the optimising one costs a restart: about 2 s, in its own work and in the code that profiles for it. But Java cannot turn it on later, and the lanes then paid about 35,000 a second of 55,000.

## A takeover

The successor was elected 0.40 s after the freeze in all three trials, and the stall was 2.1 to 2.3 s.

**The guess was that it is short of processors while it compiles, and that was wrong.** Its compilers do take 1.5 cores for 3 s, but two more were idle, and no thread was full. In those seconds 2% of its samples were in the interpreter, 4% in the quick compiler's code, and under 0.2% in deoptimising.
With no speculation at all the stall was 2.1 s, against 2.3. So the practice lane does its job, and nothing was changed.

The slowest cash-outs were at their banks when the leader froze. By their traces, 0.5 s passed before the engine gave them up, 0.6 in its queue, and 0.6 until the new leader had found them as repeats. The takeover kept one reader 70% busy for 0.8 s, with a scan of the index for each slot.
