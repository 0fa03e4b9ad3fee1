# On a busy machine, a lane's restart outlasts its deadline

**This is a limit, and no fix is possible.**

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

**Why the board cannot wait, as it does after a full stop.** There, four board nodes know of their own restart, which no operator can bring about. Here the board has only the lane's silence, or its word.
Take a lane whose replicas get no processor for 35 s, and one whose operator holds a seal back for 35 s and sends whatever the first sent. The board sees the same from both, and must convict the second at 30 s.

| Way out | What a cheat would gain |
| --- | --- |
| Wait for a silent lane, or one that signs "I am starting" | Up to 10 minutes, at will, in which no seal fixes what it has decided. A seal within 30 s would no longer be promised. |
| The same, once a day or for a fee | The same, at a moment of its choice. |
| Stop board time meanwhile | That too, and it would hold up every demand and every other lane. |
| Let a watch or the board seal the window as void | Nothing, but the receipts that were given would then convict the honest operator. |

**Why nobody else can seal.** In the test no replica runs for 35 s, so no order of work at a start can pass it. The seal would have to be outside the lane before the crash, and cover every receipt that was given.
So each round of receipts would wait for a signed seal of the window so far, with both roots, to be lodged elsewhere.

| Lodged with | Why not |
| --- | --- |
| The board | It confirms 20 writes a second, and one lane has up to 200 rounds. Every receipt would wait for a block. |
| A watch or a gateway | It could post an earlier seal than the last, and the later receipts would convict the honest operator. |
| Another process of the operator's | That is one more replica, and a busy machine starves it too. |

What is left is the operator's: replicas on separate machines with cores of their own, and a stop by SIGTERM, which seals first.

**Test.** `WindowsTest.aLaneWithNoRunningReplicaForTheWholeDeadlineMissesItsSeal` pins the limit, which is in [the manual](../../docs/limits.md#an-honest-operator-can-lose-the-bond).
