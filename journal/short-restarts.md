# Where a restart's seconds go

Payouts should flow within 4 s of the processes' start when a whole role restarts, and within 5 s when everything does and each node has a machine.

`scripts/restart-figures` kills a role under 6,000 payouts a second, with five replicas and banks with keys that take 1 to 3 s, and starts it a second later. All 23 nodes and the generator shared one quiet machine of 32 cores.
**Each figure is one run,** on a cluster that had been loaded for only 10 to 45 s. No answer was wrong.

## The options

Seconds until the banks executed at the full rate again, which includes about half a second of their own. In brackets is the processor time of the restarted nodes until they had caught up.

| | Gateways | Log | Everything | `up` |
| --- | --- | --- | --- | --- |
| as before: a plain class archive, and warm-ups before the port opens | 4.9 (63) | 4.3 (125) | 10.0 | 13.3 |
| no warm-ups | 2.3 (37) | 4.5 (125); 4.6 (109) | over 10; 8.4 | 7.9; 8.1 |
| **and an ahead-of-time cache with linked classes** | 2.2 (34) | 4.5 (121) | 7.6 | 7.4 |
| and profiles from a loaded training run | 2.7 (43) | 5.5 (160) | over 10 | 8.6 |
| the same, with the warm-ups | 4.7 (60) | 5.8 (166) | over 10 | 12.7 |
| linked, and told only which methods ran | | 4.2 (119) | 8.6 | 6.9 |
| linked, with the quick compiler alone | | 3.2 (74) | 6.3 | 6.7 |

The host took time from the fourth run, but the fifth agrees with it.

**The guess was that profiles would win.** In an earlier trial they had halved a cold gateway's cost for each payment. But they start the compilers earlier and on more methods, and a restart is short of nothing but processor time.
Their training also took 140 s of it, which is more than the whole build. The code is in [experiments](../experiments/profiled-cache/README.md). Spare cores [did not repay them](a-start-side-by-side.md#javas-settings) either.

The last row shows what compiling costs. It is no option, since it never gets the fast hashing that a lasting load needs.

## The account

One log replica, in the second run without warm-ups:

| Until | Seconds, when the log restarts | When everything does |
| --- | --- | --- |
| the launcher, Java, the configuration and the libraries for TLS and signatures have started | 0.68 | 2.31 |
| the replication log is read | 0.94 | 2.72 |
| the stores and the counts are open | 1.18 | 3.15 |
| the port is open | 1.38 | 3.35 |
| all five have answered the roll call | 1.81 | 5.01 |
| a leader is elected, and the commands since the last save are applied again | 2.31 | 5.85 |
| the banks execute at a quarter of the rate | **3.5** | **8.1** |
| under a second's payouts are owed | 7.1 | over 10 |

Safety rests on the roll call, which waits for the slowest replica. The replay already runs beside it. After that the time goes to payouts that are sent again, on cold code.
A gateway is ready after 0.9 s. The ledger's restart was not timed alone.

When everything restarts, the 32 cores are full throughout, and each step takes two or three times as long. So this machine cannot show the goal for separate ones.

**A real loss of power has a floor of 12 s.** These runs kill processes, whose restart marks survive in memory. Without the marks a lane [cannot tell itself from a copy](cloned-lane.md#a-lane-that-is-only-cut-off), and waits until its oldest window is at its margin.
That is board time, which stood still too, so the reboot does not count towards it. It was not shortened.

## The cache

Processor seconds for one log node to open its port, three runs each on a busy machine:

| | Plain archive | Linked cache |
| --- | --- | --- |
| G1 | 2.63, 3.01, 2.71 | 2.20, 2.72, 2.13 |
| ZGC | 2.55, 2.50, 2.43 | 2.92, 3.13, 3.02 |

In JDK 25, ZGC cannot use a cache's objects, and so loses its ready-made lambdas. Nodes on ZGC therefore keep the plain archive. One run cannot record for both, so `prepare` trains twice. A build takes about 125 s of processor time, as it did before.

Two traps. Linking the plain archive with `-XX:+AOTClassLinking` needs no second run, but Java 25.0.3 crashed on loading it. And under the serial collector Java does not start at all if the cache's objects exceed the first heap, so the launcher raises that for small gateways.

## The warm-ups

A gateway's kept its port shut for 3 s, while the payouts that would have warmed it waited. The others took processors from the start. So no start waits for one now, and the sandbox bank's is deleted.

A log replica now [practises on a real lane](a-warm-successor.md). What follows is how it was before that.

What is left is for a standby, which meets the leader's code only when it takes over. It practises 8 s or more after its start, one node of a host after another, and stops when real work comes. The log and the gateway now practise on frames.
`PlainIssuer`, `BatchOrder` and the handling of repeats need a real lane and ledger, and stay cold.

The evidence for keeping them is thin. After the log's leader was killed, the banks were at the full rate again in 2.2 and 1.4 s with warm-ups, and in 2.6, 2.6 and 2.2 s without.
A comparison for all three roles failed, since two cold clusters on one machine collapsed. The ledger's and the gateway's have no measured gain yet.

## On the rebuilt path

Three replicas restarted under 6,000 cash-outs and a file of 10,000 a second, on one machine of 32 cores. In the quietest of six runs:

| Until | Seconds from the processes' start |
| --- | --- |
| the ports are open | 1.6 to 1.9 |
| all are ready | 2.3 |
| the banks execute at a quarter of the rate, with about 0.5 s of their own | 3.8 |
| the longest wait, with the second for which the lane was down | 4.6 |

Over all six the longest wait was 4.6 to 6.1 s, or 8.6 s where the backlog of the restart before had not gone, and the host withheld up to a fifth of the processors. Two thirds of the way to the first payout is done before a replica is ready, and the rest is the tenure and cold code.
[Applying the log again](a-busy-leader-stays.md#after-a-restart) was the largest step on separate machines, and is now bounded.

**No setting of the compilers helped.** Each run restarted the lane once with each, in alternating order. Seconds until the banks were at the full rate:

| | Six runs | Median |
| --- | --- | --- |
| as shipped, with four compiler threads | 4.2, 5.7, 6.0, 5.2, 5.2, 5.0 | 5.2 |
| nine threads | 4.4, 6.7, 6.5, 5.5, 5.8, 5.9 | 5.9 |
| no full profiling while the optimising compiler has a queue (`Tier3DelayOn=1`) | 4.8, 5.0, 5.4, 6.1, 4.8, 5.3 | 5.2 |
| nine threads, and thresholds of about a third | 4.4, 6.8, 6.4, 7.5, 5.5, 6.0 | 6.2 |

The guess was that the one thread of the quick compiler held code in the interpreter, since it works for 1.3 s before the first payout. More of them only took processors from the payouts. None was tried with a machine for each replica.

The caches' training now restarts its lane and repeats a payout. Under ZGC, the product's lambdas that a leader made in its first 10 s fell from 370 to 139, and a follower's from 80 to 46. The path changed between those counts too, and the gain in time was lost in the noise.

What is left before the port opens is about 1.1 s of the main thread, spread thinly over the command line, the configuration, the log and the wiring. The roll call then waits for the slowest replica: on separate machines, one that was starved by its host took 13 s, against 3.4 s for the first.
