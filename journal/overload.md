# Overload: backlogs wait where they cost least

Offered more than it could pay, the cluster paid less, and sometimes nothing. No answer was ever wrong. Several
loops of feedback caused it. Now it keeps paying at close to its highest rate, with one exception, which is at the end.

## How it showed

Three five-minute runs at 86,000 a second in lists gave 81,200, 37,400 and 35,800, with a p99 of 20 to 120 s. The host was
busy, and **was wrongly blamed**. On a quiet machine the same run had 4.7 million refusals in its first minute, with the
processors 70% idle at first, and then held the rate with waits under 160 ms. The logs showed 8 changes of the log's leader in
14 s, and then 12 of the ledger's.

`--rate max` had never shown it, because it keeps only 10,000 payments out. A fixed rate builds a backlog of up to 500,000.

Unless said otherwise, each figure is from one run on one 32-core machine, in lists of 100, on a cluster that had just started.

## The causes

| Loop | Evidence | Change |
| --- | --- | --- |
| A busy leader looks lost, and its successor starts with the same load and a backlog | 13 to 19 elections in 70 s | the election timeout doubles for 5 s each time that it runs out |
| The ledger's loop waited for its own large writes | 37 of about 50 samples of a stalled loop were a page's look-up behind the write-behind queue | a look-up reads through the queue |
| The log's 65,536 decisions in hand outlived collections | the collector took 42% of the leader; an offer of 100,000 paid 91,000 for five minutes, and the backlog never cleared | 20,000 in hand |
| Gateways gave up on claims that the ledger still made, then released them and claimed again | **nothing was paid for 35 s**, while 108,000 a second were told `ledger_unreachable` | at most 4,096 claims out for each loop and shard, and 3 s for a leader that still answers |
| A gateway's 170,000 payments in hand filled its heap | 11 s of pauses in about a minute, and full collections | half as many |
| Refused lists came back every 200 ms | parsing and refusing were 30% of the logs' processor time | the Java client backs off to 2 s |

The fourth had been hidden by the third: once the log stopped being the narrowest place, the ledger got the whole flood.

| Build | Paid a second, of 150,000 offered |
| --- | --- |
| all but the third and fourth changes | 81,500 |
| with the third | 16,600 |
| with both | 137,700 |

The other changes were not measured apart. The timeout, the look-up and the back-off together took the elections at an offer of
100,000 from nine to two, and did not shorten the waits.

## Before and after

Three runs of each in turn, on another machine that ran nothing else: 150,000 a second offered for 50 s, after 20 s of the same.

| | Paid a second | Elections | Told `ledger_unreachable` | p99 at 6,000 a second, ms |
| --- | --- | --- | --- | --- |
| 3b553f1 | 4,400, 67,000, 74,300 | 19, 13, 15 | 974,000, 442, 145 | 19.2, 12.1, 8.4 |
| bcfddd0 | 78,800, 100,100, 106,000 | 0, 0, 0 | none | 14.4, 13.6, 8.3 |

The host grew quieter from run to run, which is most of the spread in each row. The p99 at an ordinary rate did not change beyond that.

Five-minute runs, each on a new cluster:

| Offered a second | Code | Result |
| --- | --- | --- |
| 57,900, 83,700, 88,200 | before b34af40 | p99 of 67 ms, 93 ms and 1.1 s |
| 110,000 | just before 7c97adb | all paid, with a p99 of 690 ms: the start's backlog outlasted the 40 s of warm-up, and the ledger held one election |
| 100,000 | bcfddd0 | no wait over 190 ms for 230 s. Other files then filled the disk, and the log said `disk_low`. Nothing was wrong. |
| 100,000 | bcfddd0, with room on the disk | **held**: p50 6.8 ms, p99 43 ms, worst 220 ms, and no refusal or election |

Nine million workers through `decide` and `pay` took 86 s just before 7c97adb, and 91 s on 3b553f1.

## What a review found in the first version

- **It counted every change of leader, and stretched the timeout to 2.4 s.** A freeze just after a rolling restart would then have
  outlasted the 1.5 s for which callers seek a leader. Only timeouts that ran out count now, and the limit is 1.2 s.
- **A grant was aged from before its wait in the gateway's queue**, which the new bound had made long. Behind a slow ledger, every
  grant would have been too old to use. It is now aged from when its batch leaves.
- With no ledger, that queue would have failed in waves of 1.5 s. It now fails with the first batch.

## What is left: a cold log on a shared host

ZGC grows its heap under one lock, and every thread that allocates waits for it. These virtual machines give freed memory back to their
host, so a first touch costs 1 to 2.2 s a gigabyte, against 0.4 s or less for memory that they still have. When a flood meets a log whose
heap is 256 MiB, an eighth of its samples are that lock, and it issues little for 8 to 18 s.

| The log's heap | The first seconds of a step to 100,000 a second |
| --- | --- |
| ZGC, from 256 MiB | 0 to 11,000 a second for 10 s, and two elections |
| ZGC, from 1.5 GiB with that soft limit | no better |
| ZGC, all 3 GiB at the start | no such stall; the gateways then filled up, which led to their change above |
| G1 | 45,000 to 58,000 a second, and one election |

A log with a host to itself now takes its whole heap at the start. The local cluster does not, since it must fit in 8 GiB, and G1 would
cost [the p99](tail-latency.md). A log that has been idle for 20 s gives its heap back, so it can meet this again.

Reasoned and not built: refusing a whole request before it is parsed. It would replace the `retry` result for each item, which the
interface names, by a 429. Also left: the generator can run out of file descriptors in a long flood, and says so. A list of 10,000 needs a
node that is at most half full, so a steady load can keep it out.
