# A cold cluster on starved cores pays little while it is flooded

**Found by** a review of the project's records, which had a collapse under single payments and three unexplained stalls.

**What was run.** A local cluster with one gateway, and `bench` on the same cores, each just after `up`. Other work kept the load average of the 32-core machine between 200 and 270.

| Load | Cores | Paid a second | Least time left to a seal |
| --- | --- | --- | --- |
| 6,000 a second singly for 20 s, two runs | 9 | 75 and 349 | 22 and 20 s |
| the same | 3 | 257 | 26 s |
| 6,000 a second in lists of 50 for 60 s, while nine replicas start | 9 | 1,340 | 12 s |

So it shows. But no answer was wrong, nobody was convicted, and after each run the next payout was executed within a second. Many refusals were `no_leader` and not `overloaded`.

**On cores of its own.** One more run had four cores that nothing else was given, though the rest of the machine was busy: 17 nodes and `bench`, 6,000 a second singly for 20 s, just after `up`.
It paid 362 a second. No answer was wrong, and every window was sealed. Each thread's time was read from `schedstat` every 5 s.

| During the flood | Cores |
| --- | --- |
| The Java compilers of all processes | 1.1 to 1.6 |
| Collecting garbage | 0.1, rising to 0.5 |
| The three log nodes, all of their threads | 1.3, rising to 2.2 |
| The seven board nodes | 0.7 to 0.9 |
| The gateway | 0.14 to 0.36 |
| The three ledger nodes | 0.33 |

**Cause, as far as it was traced.** The cores are full, with about 50 threads waiting for one. Warm, this load keeps 9 cores busy, and here a third of the four goes to compiling. The system shares the rest out by thread, and not by need.
So the log's share grows with the requests that it holds, while the one gateway, through which every payment must pass, gets a twentieth to a tenth of the machine.
It is no storm of elections: the lane changed its leader twice, and the shard once. Why 10,835 refusals were `no_leader` was not traced. Nor were a warm cluster or a lighter load run on the same cores, so how much less this is than they could pay is not known.

**A second cause** showed once the log pushed back. A cold node answers its health probes late, so the client gave up all that it had out, and sent it to the next node. In one flood the lane issued 5,700 decisions, and counted over 20,000 other results.

**Fix.** The log [takes in no more than it passes on](../pushing-back.md), and the rest stays with the sender. A client that keeps giving up on a node waits longer each time.

| Just after `up`, singly | Cores | Paid a second | Median wait | Changes of a lane's or shard's leader |
| --- | --- | --- | --- | --- |
| 300,000 a second for 10 s, not shed, with an early form of the push-back | 32 | 26,000 | 2.5 s, probably most of it in the generator | none |
| 30,000 a second for 15 s, with `--shed`, three runs | 4, of a machine with a load average of 110 to 160 | 250 to 610 | 5 to 22 s | 3 to 5 |

**A second fix.** Nodes that crowd a host no longer warm up, and a cluster that is made on four cores uses only the quick compiler. Each row is one new cluster, flooded with `--rate 30000 --shed`, on four cores of a machine with a load average of 100 to 160.

| Compilers | Paid a second, in the first 10 s | In the next 10 s | Changes of leader |
| --- | --- | --- | --- |
| both | 400 | 2,400 | 1 |
| both with one thread each, and only the quick one for the board and ledger | 550 | 2,280 | 2, in 30 s |
| the quick one, with one thread for the collector | 1,350 | 3,280 | 1 |
| **the quick one** | 1,610 | 2,990 | 2 |

The price is the rate that four cores would reach after minutes, which was once 7,900 a second.

**What remains.** A flood on four shared cores still changes a leader once or twice. With so many threads waiting for a core, one collection stopped a log for 0.75 s. A longer timeout for such hosts would slow every real failover there. In those runs no answer was wrong, and every payout that was sent was paid.
The stalls across three sites and in `scale proofs` with 90 million accounts were not run.

**Test.** `PushBackTest.aFloodStaysWithItsSenderWhoKnowsThatItWasNotSent` floods a route that finishes nothing, and fails without the fix. `InFlightLimitTest` has a lane that is slow at first, on a clock of its own.
