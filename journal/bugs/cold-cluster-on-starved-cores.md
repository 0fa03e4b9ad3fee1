# A cold cluster on starved cores pays little while it is flooded

**Found by** a review of the project's records, which had a collapse under single payments and three unexplained stalls.

**What was run.** A local cluster with one gateway, and `bench` on the same cores, each just after `up`. Other work kept the load average of the 32-core machine between 200 and 270.

| Load | Cores | Paid a second | Least time left to a seal |
| --- | --- | --- | --- |
| 6,000 a second singly for 20 s, two runs | 9 | 75 and 349 | 22 and 20 s |
| the same | 3 | 257 | 26 s |
| 6,000 a second in lists of 50 for 60 s, while nine replicas start | 9 | 1,340 | 12 s |

So it shows. But no answer was wrong, nobody was convicted, and after each run the next payout was executed within a second. Many refusals were `no_leader` and not `overloaded`.

**Cause.** Not found. No run had quiet cores, so these cannot tell a collapse from a plain lack of processors. The stalls across three sites and in `scale proofs` with 90 million accounts were not run.

**Fix.** None, and no test. The cluster kept paying and sealing, so this was left as a matter of speed.
