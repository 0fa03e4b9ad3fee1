# Tracing single payouts

## The questions for separate machines

One machine cannot hold 300 gateways and two lanes at the target's load, and has no distance between sites.

1. Where do the slowest cash-outs of the calm and of each fault spend their time, and how much of it did a host withhold?
2. After the first changes, what is left?
3. At full size and on the same machines, what have all the changes gained?

The first two used the full load and machines with a smaller log, since the full one takes half an hour to make and hand out.

## How

| Option | Verdict |
| --- | --- |
| Carry each step's time in the answers | Not built. It changes four formats, and loses what a lost node knew. |
| Note one slot in 64 | Not built. The worst cash-outs are a few dozen among six million. |
| Java's flight recorder | Not built. A killed process loses its buffers, and the recorder slows the start that is being timed. |
| **Every node notes every payout's steps in a mapped file, and the generators pick the payouts afterwards** | Chosen. A note is 16 bytes, and outlasts a kill. It took 6% of the ledger's loop, until that work moved off the loop. |

A payout's notes are sorted by time, so its parts add up to its wait. A part is named for the step that ended it, which need not be its cause when two tries overlap.

Two faults of the method were found. The clocks drifted by up to 30 ms in a run, which hid the log's last steps, so they are now compared before and after.
And the cut site's worst wait of 8.6 s was a cash-out that its bank kept for 9.5 s, until the power cut. Its true worst was 5.3. **Earlier figures for a cut site may have that fault too.**

## Before any change

The build was b602b627, on [41 machines](where-the-time-goes.md#the-full-size) with two lanes, 20,000 cash-outs and a file of 35,000 a second, a billion decisions and 200 million accounts. A cell is the mean of the ten slowest, apart from the first two columns.

| Ms | Typical | Slowest 1% | The calm's worst | Frozen leader | Cut site | Power cut |
| --- | --- | --- | --- | --- | --- | --- |
| until the engine gives a node up | 0 | 0 | 0 | 442 | 188 | 392 |
| in the engine's queue | 0 | 0 | 0 | 124 | 187 | 7,133 |
| to the door | 4 | 4 | 10 | 43 | 61 | 530 |
| logging | 40 | 41 | 44 | 49 | 36 | 281 |
| finding a repeat | 0 | 0 | 0 | 354 | 597 | 644 |
| to a gateway, and in it | 9 | 409 | 484 | 591 | 358 | 1,232 |
| to the ledger, and its commit | 49 | 177 | 143 | 63 | 31 | 119 |
| witnesses, and the way back | 56 | 76 | 46 | 103 | 47 | 101 |
| tries that came to nothing, and look-ups | 0 | 96 | 173 | 334 | 1,071 | 553 |
| until the log asks how it ended | 0 | 480 | 1,975 | 180 | 2,292 | 0 |
| to the bank, and back to the engine | 31 | 168 | 78 | 116 | 107 | 257 |
| **in all** | 188 | 1,450 | 2,952 | 2,400 | 4,973 | 11,241 |
| of which a core may have been withheld | 0 | 23 | 0 | 10 | 107 | 119 |

A first run with 40 million accounts had the same shape, and the changes were chosen from that one. **The hosts were not the cause, and neither were the rounds.**

- [The ledger's loop stood still](the-calm.md) every 4.1 s. The log then [gave its gateways up](a-cut-site.md), woke cold ones, and threw the first one's answer away. That one chain was the calm's tail, and half of a cut site's stall.
- After a change of leader, [repeats were read two lots at a time](a-new-leaders-first-second.md).
- After a power cut, the wait is in the engine's queue, for [a cold leader](a-cold-leaders-cores.md).

## After

These ran one after another on the same machines. Each run at full size went on with the log of the one before, so only the first began with its files in the page cache. Each is 240 s, after 60 s of load.

| | 40 million accounts: before | 26434223 | 3e7c6e68 | Full size: before | After | After | Final | Goal | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Outside faults: typical, ms | 192 | 152 | 152 | 176 | 176 | 208 | 216 | | 93 |
| slowest 1%, ms | 1,088 | 272 | 384 | 1,088 | 704 | 608 | 992 | 200 | 93 |
| longest, s | 4.6 | 0.5 | 0.7 | 3.3 | 1.3 | 1.1 | 1.5 | 1 | |
| Frozen leader, s | 2.9 | 1.6 | 2.2 | 2.7 | 2.0 | 1.4 | 1.9 | 1 | 0.4 |
| Cut site, s | 5.3 | 2.9 | 3.7 | 7.9 | 3.8 | 4.2 | 4.2 | 2 | 0.7 |
| Power cut, with its 1 to 2 s down | 9.7 | 7.9 | 7.4 | 12.0 | 12.2 | 10.8 | 12.6 | 5, and that | 2.5, and that |
| Replicas ready after it: half; 90%; the last, s | 5.0; 5.8; 7.2 | 4.8; 5.6; 8.3 | 4.3; 4.9; 8.1 | 5.1; 8.8; 8.8 | 4.4; 6.5; 7.0 | 5.1; 6.9; 8.6 | 5.2; 8.7; 13.9 | | |
| The last cash-out ended at, s | 240.4 | 240.3 | 240.2 | 240.4 | 240.4 | 240.5 | 240.4 | | 240.1 |
| The file's rows a second | 34,500 | 34,900 | 34,900 | 32,800 | **18,300** | 34,100 | 31,900 | 35,000 | |
| Cash-outs refused for good | 0 | 0 | 0 | 0 | **4,171** | 0 | 0 | 0 | |

"After" is 40ac69b8 with a fix for Stripe, and "final" is f742a6f0. In each run half of the cash-outs had ended by 123 s, and 90% by 218. None paid twice or lost the bond.

**At full size, the cut site, the frozen leader and the calm's worst are shorter. The typical wait and the power cut are not, and every goal is missed.** The machines were worse in the three later runs:

- One of lane 1's two near machines was slow throughout, and it led in all three, but not in the run before. It had 1.5 of its 8 cores idle, against 2.9, and logging took 53 to 60 ms and not 40.
- In the first of them, that lane's other near replica had commits of 340 to 790 ms, and handed over three times. The file gave way to the slow lane's cash-outs. The refusals came as the lead moved behind the power cut's backlog, which fits [a bug that was then fixed](bugs/short-fault-refused-behind-a-backlog.md).
- In the other two, hosts withheld 26 to 43% of some ledger machines' time, and the ledger changed its leader in the calm, to far sites too.

The old build did not run again on those worse machines, so a loss in the typical wait or the file's rate is not ruled out.

This is the second run after, where lane 0's leader computed on 2.5 cores, spent 2.0 in the kernel and had 3.1 idle. No log machine waited for its disk for over 0.1 cores.

| Ms | Typical | Slowest 1% | The calm's worst | Frozen leader | Cut site | Power cut |
| --- | --- | --- | --- | --- | --- | --- |
| until the engine gives a node up | 0 | 0 | 0 | 432 | 464 | 778 |
| in the engine's queue | 0 | 0 | 0 | 91 | 140 | 8,089 |
| to the door | 6 | 40 | 93 | 133 | 318 | 235 |
| logging | 54 | 99 | 195 | 30 | 115 | 48 |
| finding a repeat | 0 | 0 | 0 | 436 | 853 | 659 |
| to a gateway, and in it | 13 | 17 | 42 | 53 | 111 | 318 |
| to the ledger, and its commit | 48 | 310 | 202 | 66 | 83 | 135 |
| witnesses, and the way back | 45 | 72 | 45 | 57 | 73 | 78 |
| tries that came to nothing, and look-ups | 0 | 179 | 156 | 0 | 179 | 134 |
| until the log asks how it ended | 0 | 0 | 22 | 0 | 1,237 | 0 |
| to the bank, and back to the engine | 42 | 62 | 151 | 42 | 98 | 194 |
| **in all** | 208 | 780 | 905 | 1,340 | 3,673 | 10,668 |
| of which a core may have been withheld | 3 | 5 | 18 | 0 | 2 | 47 |

## On one machine

Release 0.5.0 and this round's code took turns on a machine of 32 cores, three times each. [The manual](../docs/performance.md#an-old-log-through-faults) has every run. The short day ran debc518d, and the full load 046edea7. **Neither shows an overall gain, and every goal is missed.**

| | 0.5.0 | This round | Goal |
| --- | --- | --- | --- |
| Short day: typical wait outside faults, ms | 54, 38, 36 | 44, 60, 62 | |
| slowest 1%, ms | 224; 736; 800 | **272; 864; 1,664** | 100 |
| frozen site, s | 2.5, 5.0, 3.0 | 3.3, 1.0, 0.7 | 1.5 |
| replicas ready after the power cut, s | 4.8 to 5.9 | **6.7 to 8.4** | |
| slowest demand, s | 10.6, 9.8, 10.8 | 6.7, 2.6, 4.4 | |
| Full load, in the two quiet pairs: slowest 1%, ms | 3,840; 1,920 | 3,840; **5,888** | |
| frozen site, s | 3.8, 2.9 | **5.2, 4.2** | |

These runs had no trace, so their waits are not accounted for. They also hold the round's fixes, such as a sync at seven board nodes for each round of grants, and at the full load the one disk was already 75% busy. That is a guess.
The changes were chosen from separate machines, where the waits were not these. **A traced short day is the next step.**

## What stands in the way

| Miss | What the trace shows | To try |
| --- | --- | --- |
| The calm | A slow machine keeps a lane's lead. The ledger's lead swings between a starved near machine and a far one. On sound machines it is 145 and 272 ms: [ten hops and their loops](the-calm.md#what-stands-in-the-way). | Compare the machines' speeds. |
| Frozen leader | The election's 0.4 s, 0.2 to the new door, and 0.4 to 0.7 [to find the repeat](a-new-leaders-first-second.md#what-stands-in-the-way). | Read the quorum, the book and the ledger together. |
| Cut site | The same, with the successor and the ledger's new leader both cold, and then 0.8 to 1.2 s until the log's question about a lost gateway's transfer is answered. | Practise that path. |
| Power cut | [Cold code](a-cold-leaders-cores.md#what-stands-in-the-way), and at full size a replay that reads each count from a cold disk. | Save more often. A Java whose cache keeps compiled code. |

**A lead.** When all machines stopped after the last run, lane 1's last replica became its leader and stayed for about three minutes. It was not traced.
