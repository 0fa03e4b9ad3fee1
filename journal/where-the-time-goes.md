# Where the time goes

## The questions for separate machines

One machine of 32 cores cannot offer the target's load to five replicas with a page cache each, across sites. So:

1. At 20,000 cash-outs and a file of 35,000 a second, on 200 million accounts, which machines compute, send, use their disks or wait, and for what?
2. In a fault, which machines come back last, and why?
3. After each large change, what is the limit now?

## Method

[`realday/run`](../realday/README.md) ran on 28 virtual machines with 204 cores, in three sites 30 ms apart. Each of five log replicas, five ledger replicas and two watches had 8 cores. Six machines of 8 cores held 300 gateways.
Banks took 1 s, and 3 s at the 98th percentile. The engine and the banks were beside the first site. There were 167 demands a second, and 60 s of load came before each timed run.

The log had one lane, 200 million accounts and 210 million decisions. **That is not the billion of the full day,** which leaves a replica's 24 GB of disk too little room to grow.
The machines' traffic goes through tunnels that use their own cores, and their host withholds up to a core from some. **Their speeds vary up to twofold, and each figure is one run.**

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
| Longest stall: frozen leader; cut site | | 26 s; over 240 s |
| Power cut, replicas ready: half; the last | | 5.4; 7.9 s |

Nothing was paid twice, and the bond stayed whole. In the second run, three demands' entries were proved by no node, and one statement got no certificate.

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
