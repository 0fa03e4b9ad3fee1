# A crowd's first seconds paused the log on fresh memory

**Found by** `SlowCallersTest`, which failed again after [the first fix](slow-reader-holds-a-payment-loop.md). On 16 cores the second payment took 1.22 s. Five of 932 took over 0.2 s, all in the first 3.3 s, and no node had a slow step.

**The trace.** Two runs on four cores, with the heaps of a 16-core host, failed alike, at 1.70 s and 1.10 s. They had every node's collection log, and the second sampled each loop's kernel state. That payment spent 0.98 s at the log, 0.65 s of it in one pause of the leader:

```
log-0-1 total 650 ms, 258 to stop   671M->218M(720M)   User=0.02s Sys=0.12s
log-0-2 total 1143 ms               595M->158M(676M)   User=0.03s Sys=0.20s   (first run)
log-0-0 total 51 ms                 727M->253M(760M)   User=0.01s Sys=0.00s   (first run, 5 s later)
```

**Cause.** G1 copies the crowd's 30 to 60 MB of live requests and proofs while every thread stands still. It copied them to memory that the process had never used, and each 18 MB answer pushed the next copy further out. A small C program took 1,100 ms to touch 512 MB of huge pages on this virtual machine. The kernel so took four fifths of those pauses.

**Fix.** A log replica on a large shared host starts with a heap of 1 GiB, and `HeapBacking` has the kernel find that memory in the background. Nodes on hosts of their own already did so, for ZGC.

| Three log nodes, on four cores | Before | After |
| --- | --- | --- |
| kernel time in all pauses, s | 1.42, 1.67 | 0.25 |
| the most in one pause, s | 0.20, 0.12 | 0.04 |
| longest pause, s | 1.14, 0.77 | 0.33 |
| longest payment, s | 1.70, 1.10 | 1.03 |

**Not shown.** The failure on 16 cores left no trace, so that it had this cause is inferred from its timing. On four cores the test still fails: the loops there wait for a processor ten times as long as they run. It is meant for 16.

**Wrong guesses.** A repeated SYN: the accept queue holds 4,096. The growth of the table of descriptors: 3 of 157,000 samples. `-XX:+AlwaysPreTouch` was not tried, since it holds up the start, and touches each growth of the heap inside a pause.

**Test.** `HeapBackingTest`. The limits and crowd of `SlowCallersTest` are unchanged. For each slow payment it now prints its time at the log, and what every loop was doing meanwhile.

**Cost.** Such a replica holds 1 GiB from its start, and spends about 2 s of one processor on getting it. An existing `jvm.options` stays as it is.
