# Where the time goes

This entry ends with release 0.5.0. [Tracing single payouts](tracing-single-payouts.md) has the later runs.

## The questions for separate machines

One machine of 32 cores cannot offer the target's load to five replicas with a page cache each, across sites. So:

1. At 20,000 cash-outs and a file of 35,000 a second, on 200 million accounts, which machines compute, send, use their disks or wait, and for what?
2. In a fault, which machines come back last, and why?
3. After each large change, what is the limit now?
4. Second by second, what do the new leader and the gateways do between a fault and the end of its backlog?
5. Do two lanes carry the target, and what limits them?

## Method

[`realday/run`](../realday/README.md) ran on 28 virtual machines with 204 cores, in three sites 30 ms apart. Each of five log replicas, five ledger replicas and two watches had 8 cores. Six machines of 8 cores held 300 gateways.
Banks took 1 s, and 3 s at the 98th percentile. The engine and the banks were beside the first site. There were 167 demands a second, and 60 s of load came before each timed run.

The log had one lane, 200 million accounts and 210 million decisions. **That is not the billion of the full day,** which leaves a replica's 24 GB of disk too little room to grow.
The machines' traffic goes through tunnels that use their own cores, and their host withholds up to a core from some. **Their speeds vary up to twofold, and each figure is one run.**

Two faults of the method were found on the way, and the tables mark what they touch:

- † The cut site included the engine and the banks, so 10 s of such a stall is the cut itself. That also explains three proofs and one certificate that those runs could not get, since the last run had neither.
- ‡ The power cut left the replicas' restart marks in memory, so they did not wait for a copy.

Processors' time is from `/proc/stat` and each thread's `schedstat`, the disks' from `/proc/diskstats`, and commits' from the nodes' metrics.

## The limit

The load is offered at a fixed rate, so a run can end no sooner than its last payout. That takes one round of the log and one of the ledger, each 30 ms and a sync of 1 ms. **So 60 s of load need 60.06 s, if the machines can carry the rate.**

They can. The busiest is the lane's leader:

| For each payout | µs | From |
| --- | --- | --- |
| Requests, encryption, Raft and frames | 24 | the prototype's leader |
| Counts, entries, book and journal | 20 | the floor of one archive |
| Sending 1.7 KB | 42 | 1.4 cores of tunnel for 456 Mbit/s, measured below |

That is 86 µs, so 8 cores could carry 93,000 a second, and the target would use 4.7 of them. A fault's floor is the election and three rounds: 0.4 s for a frozen leader, and 0.7 s for a site.

## Before the new path, at a9d314be

| | The target's load, no fault | 6,000 cash-outs and the file, three faults |
| --- | --- | --- |
| Offered | 3.3 million in 60 s | 13.1 million in 320 s |
| The limit | 60.06 s | 320.06 s |
| It took | **It never finished.** 52 cash-outs a second were paid, and none of the file. | **It never finished.** It paid at most 20,000 a second until the site was cut, and then collapsed. |
| Start: half of the nodes; 90%; the last | 49; 53; 54 s | 52; 61; 62 s |
| Cash-outs ended or were given up: half; 90%; the last | 217; 269; 306 s | 184; 435; 566 s |
| A cash-out's added wait: typical; slowest 1% | 197 s; 246 s | 0.25 s before the faults, when each 4 s had a worst of 0.3 to 1.9 s |
| Longest stall: frozen leader; cut site | | 26 s; over 240 s † |
| Power cut, replicas ready: half; the last | | 5.4; 7.9 s ‡ |

Nothing was paid twice, and the bond stayed whole.

These are cores of 8, until the first fault. *Kernel* is mostly the network, and *idle* includes what the host withheld. No machine waited for its disk for over 0.1 cores, no disk was over 15% busy, and a sync took 0.5 to 1.1 ms.

| Machine | Target: computing | kernel | idle | 6,000: computing | kernel | idle | Mbit/s sent | It waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The lane's leader | 4.3 | 1.7 | 2.0 | 3.6 | 2.1 | 2.1 | 456 | room: commits took 36 ms, and the file got at most 40% of its rate |
| A far follower | 2.5 | 1.2 | 4.3 | 1.4 | 0.9 | 5.6 | 150 | the leader |
| A ledger replica that led | 0.7 | 1.0 | 6.2 | 0.5 | 0.8 | 6.7 | 45 | its one loop, and elections |
| 50 near gateways | 5.2 | 2.1 | 0.7 | 2.9 | 1.9 | 3.1 | 75 | processors at the target; else banks |
| 50 far gateways | 4.9 | 1.7 | 1.3 | 1.7 | 0.9 | 5.5 | 11 | processors at the target; else work |
| A watch | 1.4 | 0.8 | 5.9 | 1.5 | 0.8 | 5.6 | 73 | seals |
| The banks | 2.1 | 1.2 | 4.6 | 1.5 | 1.3 | 5.0 | 27 | transfers |

### Why the last were last

- **The start:** gateways, 50 to a machine, which start in turn. Every other node had long been ready.
- **The power cut:** the replica that became leader.
- **The payouts:** they waited for each other, and not for a machine. The log took slow gateways for dead, and spread its work over all 300, which were cold. Compilers then took 1.6 cores of each gateway machine.
  Payouts were presented again, and banks answered 409 for keys that were still out. Each ledger replica held 2,600 connections on its one loop, and the ledger changed leader 81 and 89 times.
- **Leaders also moved with no fault.** The ledger's handed over 10 times for being slow, and the log's 7 times after faults for being far.

The first guess was that the ledger's loop was simply full. In the calm it was about 0.6 busy.

So the machines mostly waited, or repeated work. The coordination must change first: one owner for each payout, work that moves only on evidence, and rooms that fit the sites' distance. Giving the leader less to do comes second.

## With one owner for each payout

These ran on a second set of machines, one after another on one log. **Its host withheld far more:** up to 4 of 8 cores from some gateway machines, and up to 2.8 from the lane's leader. So the comparison is unkind to the new path.
Cash-outs were given up after 40 s, and not 120. No run paid twice or lost the bond.

### At the target's load

| | 510ae441 | d6a308d8 |
| --- | --- | --- |
| Cores withheld from the leader | 0.1 | 2.7 |
| It took, against 60.06 s | Cash-outs 61.5 s. **The file got nothing.** | **It never finished.** 9,200 cash-outs a second were paid, and 340,000 were given up. The file got nothing. |
| Cash-outs ended: half; 90%; the last | 31; 55; 61.5 s | 75; 102; 112 s |
| Added wait: typical; slowest 1% | 0.5 s; 12 s | 33 s; 82 s |
| The leader: computing; kernel; idle | 4.6; 1.9; 1.2 | 3.1; 1.2; 0.9 |
| Changes of the log's leader while timed | none | two |
| Why the last were last | The cold start left a backlog of 15 s, which drained at about 28,000 a second. | The leader's machine was too slow, and kept the lead beside a sound twin. |

The second run is probably the price of [keeping a busy leader](a-busy-leader-stays.md): it no longer hands over for slowness, and cannot tell its own load from a starved machine. Both the build and the host changed between the two, so a loss in the code is not ruled out.

### At 6,000 cash-outs and the file, through three faults

| | a9d314be | b69de0e5 | 63d28b82 | d6a308d8 | The limit |
| --- | --- | --- | --- | --- | --- |
| Offered for | 320 s | 320 s | 280 s | 280 s | |
| The last cash-out ended at | never | 321 s | 280 s | 281 s | 0.06 s later |
| The file's rows sent a second, warm-up and faults included | 7,900, until the collapse | 4,500 | 11,300 | 17,700 | 35,000 |
| Added wait outside faults: typical; slowest 1% | 0.25 s; collapse | 0.22; 1.2 s | 0.20; 0.96 s | 0.24; 0.70 s | 0.06 s |
| Frozen leader | 26 s | 10.8 s | 5.5 s | 4.4 s | 0.4 s |
| Cut site | over 240 s † | 22 s † | 18 s † | 16.7 s | 0.7 s |
| Power cut | in the collapse | 19 s ‡ | 13.7 s | 16.7 s | 2.5 s, and the time that it is down |
| Replicas ready after it: half; the last | 5.4; 7.9 s | 15.6; 16.2 s | 7.7; 10.6 s | 7.4; 9.0 s | |

The last two had [machine identities](the-same-machine.md), with an injected boot id.

These are cores of 8 at d6a308d8, in the calm, at about 25,000 payouts a second. No machine waited for its disk for over 0.3 cores.

| Machine | Computing | Kernel | Withheld | Idle | Mbit/s sent | MB/s written | It waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The lane's leader | 4.2 | 1.8 | 0.7 | 1.1 | 454 | 74 | processors |
| A far follower | 1.2 | 0.8 | 0.4 | 5.5 | 66 | 73 | the leader |
| The ledger's leader | 0.5 | 0.6 | 0.1 | 6.7 | 160 | 17 | claims; its loop was a third busy |
| 50 near gateways | 2.9 | 1.4 | 1.2 | 2.5 | 80 | 0 | banks |
| 50 far gateways | 1.4 | 0.8 | 2.8 | 3.0 | 8 | 0 | work |
| A watch | 1.4 | 1.0 | 0.4 | 5.2 | 125 | 56 | seals |
| The banks | 2.3 | 1.2 | 0.8 | 3.5 | 34 | 9 | transfers |

### What the runs found

- **One loop scanned 300 gateways for each row.** It was 31% of the dispatcher's profile, and held a file alone to 18,000 a second, with that loop 0.87 busy. No test with a few gateways could show it.
- **A file lost its room to pauses that it had not caused.** That fix and others took it from 11,300 to 17,700.
- **The flood took a forgery for accepted** when a board node, cut off from its leader, called it queued. The checker was wrong, and now follows it until it is refused.

### What stood in the way then

The machines no longer wait for each other in the calm. **The leader is busy,** at 240 µs a payout beside a file and 280 singly, against the limit of 86. That is three times the limit, and the aim is two.

| The leader's cores, at 25,000 a second | | To try |
| --- | --- | --- |
| ZGC's young collections | 0.96 | Allocate less for each request, and compare collectors. |
| Tunnel | 0.9 | Send less. It is still 2.3 KB a payout. |
| Requests and answers | 0.8 | Singly, it is 1.4 cores, of which receipts and JSON are a third. |
| Screening and encrypting | 0.7 | |
| Reading accounts and ids | 0.7 | |
| Dispatching | 0.5 | |

Until that falls, the target needs two lanes or more, or larger leaders. The sandbox bank took 3.5 cores at 25,000 a second, so it too will be near its limit.

The tail after a fault is cold code and slow draining. Every election took under 0.6 s.

| Fault, at d6a308d8 | Its seconds |
| --- | --- |
| Frozen leader, 4.4 s | The rest is the successor's first seconds, and was not traced. |
| Cut site, 16.7 s | Both groups had leaders after 0.5 s. The work moved to far gateways that had never paid, on starved machines. From 4 s on they sent again the transfers that were in flight, and banks answered 409. The backlog lasted 35 s. The split among these was not measured. |
| Power cut, 16.7 s | About 3 s down, 6 s from the start to a leader, and then a cold leader that fell further behind for 5 s. The roll call waits for the slowest replica: 13 s in one run. |

So gateways in other sites must be kept warm, as followers now are. The simulator has no sites, jitter or cold gateways, and showed none of this.

## Each fault, second by second

[`faults.txt`](../realday/README.md) now shows who led, and what was logged, paid and compiled, in each second. These ran on a third set of machines, whose host withheld little. Ledger replicas had 4 cores.
The builds are main as it stood, so **a column's gain is that of all the changes since the last.** Each is one run of 240 s, after 60 s of load. None that ended paid twice or lost the bond.

### One lane, 200 million accounts, 6,000 cash-outs and the file

| | cf6b0e83 | 48f214b0, and [doubts dealt out](dealing-out-doubts.md) | 5725ab2e, with a watch in each site | the same, and no speculation in the compiler | 97a35029 | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| The last cash-out ended at, s | **never** | 240.9 | 240.9 | 240.4 | 240.4 | 240.1 |
| The file's rows a second, faults included | | 21,900 | 24,100 | 20,700 | 25,400 | 35,000 |
| Added wait outside faults: typical; slowest 1%, ms | | 224; 1,088 | 200; 1,088 | 200; 832 | 200; 960 | 93 |
| Frozen leader, s | | 2.7 | 3.9 | 3.8 | 3.2 | 0.4 |
| Cut site, s | collapse | 11.2 | 4.7 | 8.4 | 7.7 | 0.7 |
| Power cut, s | | 13.5 | 12.3 | 15.3 | 12.2 | 2.5, and the time down |
| Replicas ready after it: half; the last, s | 6.0; 6.2 | 6.3; 6.6 | 6.2; 6.3 | 6.1; 7.5 | 6.1; 7.5 | |

- **The first run never recovered from the cut.** The earlier machines had been too slow to have that much at the banks.
- **With two watches, the cut took one.** Every grant then waited for the board's blocks, and banks got 500 to 3,000 a second while all machines idled. So each site now has a watch.
- **The calm's floor is 93 ms and not 60,** since a grant needs two watches, and so a far one. At 97a35029 a cash-out was logged after 48 ms and claimed after 206. A round of the ledger takes about 45 ms and the witness 55 to 60, as each waits behind the one under way.
- `-XX:PerMethodTrapLimit=0` gained nothing: the successor's compilers were as busy.

### One lane at the target's load, with no fault

| | 24353104 | 3c151d56 |
| --- | --- | --- |
| Cash-outs ended: half; 90%; the last, against 60.1 s | 41; 62; 68.7 | 31; 55; 60.8 |
| Added wait: typical; slowest 1% | 10.2 s; 11.3 s | 0.32 s; 1.2 s |
| The file's rows sent a second, warm-up included | 17,000 | 15,000 |
| The leader: computing; kernel; idle | 4.2; 2.1; 1.4 | 4.2; 2.4; 1.1 |

In the first, the cold start left a backlog in the engine's queue, where the file's room could not see it. It stood to the end, while a cash-out took 264 ms inside the log. A file now yields to that backlog too.

### Two lanes at the target's load, through three faults

This took 34 machines with 232 cores, and **120 million accounts:** a watch holds every lane's counts, and two lanes of 200 million do not fit on a disk of 24 GB.

| | 3a1f863a | the same, saving a lane's state every 8 MiB and not 32 |
| --- | --- | --- |
| Cash-outs ended: half; 90%; the last, against 240.1 s | 124; 217; 240.5 | 123; 217; 240.5 |
| Cash-outs; the file's rows a second, faults included | 19,970; 24,700 | 19,970; 28,000 |
| Added wait outside faults: typical; slowest 1%; longest | 272 ms; 1.4 s; 3.2 s | 256 ms; 1.6 s; 3.4 s |
| Frozen leader; cut site; power cut, s | 3.0; 10.3; 11.5 | 4.6; 8.0; 13.3 |
| Replicas ready after the power cut: half; the last, s | 5.8; 7.8 | 4.7; 5.1 |
| A replica's MB written a second; its cores for that | 42 to 48; 0.15 | 58 to 77; 0.25 |

**The target's load is carried for the first time:** in the second before the cut, the banks executed 57,600 and 62,200. Its stalls are not met.
Saving more often had replicas ready sooner and shortened no stall, so it was not kept. A third run, with G1 on the log, has no figures: the machines were given back before its report was read.

These are cores at 3a1f863a, before the first fault.

| Machine | Of | Computing | Kernel | Withheld | Idle | Mbit/s sent | It waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A lane's leader | 8 | 2.6, 3.0 | 2.2, 2.1 | 0.1 | 2.7, 2.6 | 388, 414 | grants |
| A far follower | 8 | 1.0 | 0.7 | 0.1 | 6.3 | 13 to 136 | the leader |
| The ledger's leader | 4 | 1.2 | 1.3 | 0.1 | 1.4 | 278 | its loop was 0.63 busy, and a commit took 52 ms |
| 50 gateways, near or far | 8 | 2.9 to 3.8 | 1.1 to 1.6 | 0.1 | 2.3 to 3.8 | 21 to 103 | banks |
| A watch | 8 | 1.8 | 1.0 | 0.1 | 5.0 | 210 | seals |
| The banks | 8 | 1.6 | 1.3 | 1.1 | 3.2 | 41 | transfers |

No machine waited for its disk for over 0.1 cores.

### What stands in the way now

No machine is full in the calm. One lane's leader takes about 133 µs a payout beside a file, against [the limit](#the-limit) of 86. The rest is the tail after a fault.

| Fault | Why the last were last | To try |
| --- | --- | --- |
| Frozen leader | A successor leads within the second, and then compiles on 2 cores for 3 s, although it has practised. At 97a35029 new cash-outs waited up to 1.5 s, and those that were under way 3.2. | Practise a takeover itself, with its repeats. |
| Cut site | With one lane, new cash-outs waited 2.1 s at most, and those that were under way up to 5.3. The 7.7 was in one second, 45 s after the cut. Neither was traced. With two, new ones waited 4 to 6 s for 8 s, while the far gateways' machines were full. | Trace a cash-out whose gateway is lost. Give each gateway a machine that it shares with fewer. |
| Power cut | It is 1 to 2 s down and 5 to 7 to a leader, whose code is cold for 3 s more. In four runs of six the first leader was in a far site, and handed over to a second cold one. | Let the site that last led stand first. G1 and its linked class cache took a second less on one machine. |
| None | The longest wait is 2 to 3 s, and was not traced. | |

The ledger's one loop is the next limit, at about 85,000 a second by arithmetic.

## On one machine

The short day has 6,000 cash-outs and a file of 20,000 a second, on 32 cores. Each build ran three times in turn with 3aa52690, on different days and hosts. [A third pair](one-machine-at-0.5.0.md#stalls) came after the recorder was mended.

| | 3aa52690, then 9e888b7d | 3aa52690, then fa071b41 | Goal |
| --- | --- | --- | --- |
| Added p99 outside faults, ms | 4,352; 288; 336, then 216; 272; 512 | 5,120; 448; 1,280, then 864; 576; 368 | 100 |
| Frozen leader, s | 6.5, 3.6, 4.0, then 1.25, 1.48, 1.10 | 25, 4.1, 5.2, then 1.47, 1.04, 1.28 | 1 |
| Frozen site, s | 11, 5.3, 37, then 2.2, 3.0, 1.6 | 47, 8.7, 35, then 6.8, 2.0, 3.5 | 2 |
| Power cut, s | 24, 26, 34, then 9.4, 9.2, 9.2 | 42, 27, 24, then 8.3, 14.2, 8.7 | 5 |
| The file, thousands a second | 13.7, 13.0, 13.7, then 18.4, 16.8, 17.7 | 9.7, 12.9, 11.7, then 17.7, 18.5, 18.7 | 20 |

Every goal is missed. **The changes between the two builds show no gain here,** and the later one's worst runs are worse. The old release was slower on the second host too, so a loss is neither shown nor ruled out.
The p99's ranges overlap with the old release's both times. The seconds above each goal have not been traced.

The recorder of faults spoilt its own columns on one machine. It seems to fall behind, since one process reads every thread for each of the plan's hosts: each run of fa071b41 took 235 s longer than the old release's.
The stalls come from the generators, but the recorder's work may have added to them.

## The full size

6. Two lanes had only 120 million accounts, since a watch's machine held both. With each watch as two processes, do two lanes carry the target on a billion decisions and 200 million accounts?
7. After a cut site, the far gateways' machines were full. How much of that stall is left when a machine has 33 gateways and not 50?
8. Is G1 quicker than ZGC through a power cut, and what does it cost in the calm?
9. Does a smaller log keep every promise when its disks really lose their unsynced writes?

### Method

The build was 300dca3b, on 41 machines with 282 cores. Each watch was two processes of 6 cores, one for each lane, and nine machines of 8 cores held the gateways.
The log had a billion decisions and 200 million accounts: 13.6 GB on a replica and 10.6 on a watch's process. The machine that made it held the 29 GB in memory and swap, and took 18 minutes. No node ran there.
The second and fourth runs went on with the log of the run before, and the third began on a new copy. The third is shorter than the plan's 1,200 s, since a test store's disk holds about 40 million payouts.

### Results

| | First | G1 on the log | The long day | No file, no fault | Floor |
| --- | --- | --- | --- | --- | --- |
| Seconds; demands | 240; 40,000 | 240; 40,000 | 700; 200,000 | 90; 15,000 | |
| Cash-outs ended: half; 90%; the last, s | 122; 217; 240.7 | 123; 217; 241.3 | 351; 631; 700.5 | 45; 81; 90.3 | 0.1 after the last |
| The file's rows a second | 31,000 | 21,800 | 27,900 | | 35,000 |
| Added wait outside faults: typical; slowest 1%, ms | 232; 800 | 288; 1,472 | 256; 1,280 | 176; 672 | 93 |
| The longest, s | 2.0 | 3.5 | 3.7 | 2.5 | |
| Frozen leader, s | 2.3 | 3.8 | 2.5 | | 0.4 |
| Cut site, s | 5.6 | 8.4 | 10.6 | | 0.7 |
| Power cut, s | 11.6 | 15.3 | 16.4 | | 2.5, and 1 to 2 down |
| Replicas ready after it: half; the last, s | 5.5; 9.4 | 6.4; 27 | 7.2; 43, and one after 200 | | |
| Cores withheld from a log machine in the calm, at most | 0.8 | 2.6 | 1.9 | 2.2 | |

No run paid twice, left anything unfinished or lost the bond. Nothing collapsed.

These are cores in the first run, before its first fault.

| Machine | Of | Computing | Kernel | Withheld | Idle | Mbit/s sent | It waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lane 0's leader | 8 | 3.5 | 2.1 | 0.3 | 1.8 | 501 | grants |
| A far follower | 8 | 1.0 to 1.7 | 0.7 to 1.1 | 0.2 to 0.5 | 4.7 to 6.1 | 13 to 219 | the leader |
| The ledger's leader | 6 | 1.0 | 1.0 | 0.1 | 3.8 | 322 | its loop was 0.58 busy, and a commit took 42 ms |
| 33 near gateways | 8 | 1.9 to 2.6 | 1.2 to 1.4 | 0.8 to 2.7 | 1.9 to 3.1 | 62 to 106 | banks |
| A watch's process | 6 | 0.9 to 1.2 | 0.5 to 0.8 | 0.1 to 1.3 | 3.0 to 4.4 | 80 to 136 | seals |

### The answers

6. **Two lanes carry the cash-outs at full size.** The file gets its 35,000 between faults, and does not make up what a fault costs it. The size of the log made no difference that shows beside the hosts' noise.
7. With 33 gateways to a machine, the far ones were not full. New cash-outs then waited over 2.6 s for only 1 to 3 s after the cut, where they had waited 4 to 6 s for 8 s. The build changed too.
8. G1 shows no gain. Its run was worse in every figure, but on a noisier host, so a loss is not shown either. The log keeps ZGC.
9. Yes. With seed 94501, each of three machines lost its unsynced writes in turn, and then all of them twice. The check passed, with 930,304 decisions. The longest wait was 36 s: 6.5 down, about 13 until the three groups served, and then a cold backlog.

### Each miss against its floor

| Miss | Its seconds |
| --- | --- |
| Frozen leader, 2.3 to 2.5 against 0.4 | A successor leads within the second, and new cash-outs wait 1.0 to 1.4 s. The worst were under way, and are repeated behind the rest. |
| Cut site, 5.6 to 10.6 against 0.7 | All three groups have leaders after 0.5 s. For 4 s the banks then get a third of the rate, while successors and far gateways compile. The worst were at their banks through a lost gateway, and some had fallen due 5 s before the cut. **Why those take so long was not traced.** The turns of [overdue claims](dealing-out-doubts.md), of up to 10 s, are the first suspect. |
| Power cut, 11.6 against 2.5 | 1 to 2 s down; 2 to 3 until the ports are open; 3 to open the state, elect and replay; and 4 until a cold leader, with its 8 cores full, pays as quickly as cash-outs come. The backlog then takes 13 s more to drain, but grows no older. |
| The same, 16.4 | A second more to a leader, and the ledger led from a far site, since the hosts of both near replicas withheld a third of their time. After 30 s the lane's leader, slowed by a cold disk, handed over twice. |
| The calm's p99, 800 to 1,280 ms against 93 | It is 672 without the file, so the file does not double it. The typical wait is 176, as each of three rounds waits behind the one under way. The tail was not traced, and these hosts cannot settle it. |

**One fault was found.** That leader gave the lead to a replica that was still applying its log, which passed it on at once. A leader now chooses only among those that serve. `PlacementTest` forces the case; it was not timed on machines.

No change of coordination is in sight that would bring the power cut under 5 s. Java's start and its compilers take about 9 of its seconds, and [profiles in the class cache](a-start-side-by-side.md#javas-settings) did not shorten them.
