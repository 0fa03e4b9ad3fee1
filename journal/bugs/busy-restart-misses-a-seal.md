# On a busy machine, a lane's restart outlasts its deadline

**This is still open.**

**Found by** the promise check's plan `brakes`, seed 88103, at a load average near 190.

**Where the time goes.** A lane's three replicas were killed under load and started again, on four cores that also ran the rest of the cluster and 24 busy loops.
The next seal came after 41 s in one run, and after 15 s in another, which was traced. Why the two differed so is not known. A replica had used 4.1 and 3.4 s of processor time by then.

| Until | Seconds, in the traced run |
| --- | --- |
| Java runs the program | 2.2 |
| the configuration, the keys and the libraries for TLS and signatures are ready | 6.5 |
| the replication log is read | 8.6 |
| the stores and the ports are open | 11.4 |
| the handshakes, the roll call and the election are over | 14.4 |
| the board has the tenure and a seal | 15.4 |

The guess was that work which could wait came before the seal. Little did: forwarding, callers' requests and amendments took about a ninth of the processor time, on other threads.
The rest is the start of a process, and what a safe seal needs.

**What was changed.** A start read each file of the replication log twice, and each spare three times. It now reads them once.
The systemd unit also gives a node ten times the usual share of the processors among services. The gain of neither was measured.

**Why that is no fix.** A start needs some processor time, and a machine can always be too busy to give it within 30 s. A replica that survives alone must not seal, since it may lack receipts that the majority gave.
And the board cannot wait for a slow lane without also waiting for a dishonest one.

**Test.** `WindowsTest.aLaneWhoseReplicasStartSlowlyKeepsTheBond` is expected to fail.
