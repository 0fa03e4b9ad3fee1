# The calm

**Problem.** With sites 30 ms apart and no fault, a typical cash-out waited 192 ms against a floor of 93. The slowest 1% waited 1,088 ms, and the worst 4.6 s. The hosts withheld almost nothing in that run, so the waits were the product's own.

**The tail was the ledger's one loop.** Every cash-out queues there three times: as its claim comes, as that is committed, and as it is witnessed.

## Where the wait was

These are 900 random cash-outs of the [traced real day](tracing-single-payouts.md), at 20,000 a second beside a file of 35,000, in two lanes on 41 machines. Those that were sent to a second gateway are left out.
Each column is one run, and a p99 rests on nine cash-outs. The second has the first two changes below, and also [marks that overlap](marks-that-overlap.md) and a steady team of gateways. The third adds the ledger's shorter tasks, beside changes to other roles.

| ms: typical; slowest 1% | Before | Second | Third | Floor |
| --- | --- | --- | --- | --- |
| From the door until logged | 37; 65 | 33; 59 | 43; **159** | 31 |
| To the gateway | 8; 204 | 6; 55 | 2; 49 | 1 |
| From the claim until the grant | 109; **607** | 84; 167 | 75; 141 | 62 |
| Of that, the ledger's commit | 37; **256**, at most 696 | 32; 70, at most 144 | 35; 53, at most 92 | 31 |
| To the bank and back | 17; 163 | 10; 54 | 9; 51 | 1 |
| In all | 183; 717 | 144; 256 | 158; 398 | 93 |
| All cash-outs, by the generators | 192; 1,088, at most 4,570 | 152; 272, at most 490 | 152; 384, at most 660 | |

**The third run's tail is worse.** One lane's leader had a slower machine, with 1.7 of its 8 cores idle and no loop over half busy. Its cash-outs took 206 and 416 ms, and the other lane's 134 and 225.

## Wrong guesses

| Guess | What showed otherwise |
| --- | --- |
| Each of three rounds waits behind the one under way. | Only the witnesses' did. Raft already sends ahead within 8 MiB, and the intake, the gateways and the ledger each have up to 32 rounds out, 2 ms apart. The lane's commit took 33 ms, against 31. |
| The timers on the path add up. | By arithmetic, the lane's pace, three reads on the beat and the gathering of answers are about 11 ms. They save packets, and the machines' tunnels were 60 to 70% busy. They were left. |
| Packets are lost between sites. | The log's and the ledger's machines sent at most 18 segments again in a second. |
| The ledger reads the trust file's 340 nodes for each call. | It does, for under 2% of its loop. |
| Runs of slots crowd the ledger's hash tables. | A better hash code left the rig's 144 ms a second at 145. |
| Settlements in the order of their slots would spare it look-ups. | No gain in the rig. Their cost is one cache miss for each claim. |
| ZGC would end the gateways' pauses. | It did no better. See [below](#the-gateways). |

Reading the code found none of the real causes. What did was [a build that prints whatever blocks a loop](../experiments/long-tasks/README.md), and then a profile of the real leader, cut into single tasks.

## What changed

| Change | Its gain by itself |
| --- | --- |
| [A scan of the ledger's store no longer waits for the background write](bugs/ledger-stood-still-as-it-saved.md). | The loop had stood still for 120 to 700 ms every 4.1 s. In a run with the old choice of gateways, the longest commit fell from 696 ms to 171, the p99 from 1,088 to 672, and the worst wait from 4.6 s to 1.9. That run also had marks that overlap, and a calm half as long. |
| A round of over 64 cash-outs passes a file's rounds at the log's workers. | Not measured. A leader with 8 cores has two workers, and a file may have 46 rounds of about 5 ms queued for them. Rounds are that long only after a pause. |
| A page of claims lists those that are held, and knows its oldest. A sweep passes over a page with one comparison. | See the next table. |
| A shard sends its Raft messages from a loop of their own. | Not measured. Encrypting and writing, for the witnesses too, was 9% of the loop. |
| The trace's own work left the ledger's loop. | It was 6% of that loop, in traced runs only. |

The leader's loop was 0.65 busy in this profile. [The rig](../experiments/ledger-loop/README.md) has the same load on a quicker machine, whose speed drifted by 40% between runs.

| Task | Share of the real loop, % | Its longest there, ms | In the rig, before | After |
| --- | --- | --- | --- | --- |
| Applying settlements | 15 | 40 | | |
| Sweeps, ten a second | 13 | 72 | 7.5 | 2.5 to 3.0 |
| Encrypting and writing | 9 | 12 | | |
| Attendance | 7 | 12 | | |
| Counting doubts for `/health` | 3 | 48 | 30 | 4.7 |
| Saving the state | 3 | 96 | 36 | 13 to 18 |

The last two and the sweeps fetched every claim of some 300 pages from memory, to find the quarter that were held.

## The gateways

A payment that waits for its bank keeps 97 objects alive, or 3.4 KB, and a gateway at work has about 8,000. So G1 stopped one for 40 to 110 ms every 1.5 s, and for up to 360 ms while its machine was crowded.

| Tried | Result |
| --- | --- |
| ZGC on two of the three near machines, in one run | The gateway's part of a cash-out had a p99 of 80 and 131 ms, against 65 with G1. Its threads took 0.6 to 0.75 cores a machine, against 0.18. Not kept. |
| ZGC with a small first heap, on four saturated cores | It collapsed, with collections of 3 to 10 s while the heap grew. |
| Letting go of a frame's rows as they end | Not built. It would spare about a quarter of the objects. The rest are the request to the bank, its stream and its callbacks. |

**The options that a host with over 16 gateways got could not carry such a load.** With 64 MiB and the quick compiler, a payment took 190 µs, and at 3,400 a second a full collection of 140 ms came every 1.25 s. With the optimising compiler, G1 and 700 MiB it took 98 µs, and paused for 39 ms every 3 s.
The real day had always overridden them. A host that runs only gateways, and has the memory, now gets the larger ones.

## A payment in a list

It has cost [13% more than in 0.4.0](one-machine-at-0.5.0.md), and **none of that was taken back.** These are µs a payment at 9,000 to 10,000 a second, with one replica of each group and one gateway, on four full cores. Each is one run, so differences under a tenth mean nothing.

| | Release 0.5.0 | With this round's fixes |
| --- | --- | --- |
| log | 97 | 97 |
| gateway | 43 | 37 |
| ledger | 28 | 28 |
| watches | 93 | 82 |
| board | 85 | 91 |

- **The gate for stops and the rivals' turns do not show in a profile.** The board's notes take 9 µs on their own threads at 86 rounds a second, and are paid by the round.
- The rest is flat. Hashing is 10% of the log and 13% of a watch, and no other method has 3% of either.
- About half of the 13% is the watches' ZGC, which keeps their pauses from every grant. Undoing that would lengthen the tail.

## What stands in the way

| Miss | Why |
| --- | --- |
| Typical: 152 ms against 93 | About 11 ms are timers, and the rest is ten short hops through the machines' tunnels, with their turns on loops that are half busy. |
| The slowest 1%: 272 to 384 against 200 | A lane's leader with little to spare; the gateways' pauses; and the ledger's saves. In the second run, 2% of cash-outs also went through a distant gateway, of which the reserves explain a quarter. |

The ledger's loop is still 0.56 busy, and will fill first. A second shard should halve its load. None of this was timed on one machine's short day.
