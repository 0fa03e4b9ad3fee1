# What a fault does to the payouts in flight

**Problem.** At 6,000 a second, with banks that take a second, about 7,000 payouts are at the banks at any moment. A new leader served 0.3 s after a freeze, yet payouts waited several times as long,
and thousands were answered `pending`. [The last attempt](recovering-with-slow-banks.md) could account for the time only by reading.

The figures here are from `scripts/stall-figures` on a quiet machine of 32 cores, unless they say otherwise. [The last section](#every-trial) has the final ones.

## Tracing first

| Option | Verdict |
| --- | --- |
| A trace for each payout, passed from node to node | A fault makes 7,000 alike, and the plain path has no object to hang one on. Not built. |
| A histogram for each stage | It loses the second, which is what ties a stall to its cause. Not built. |
| **Each node counts its slow steps, by second, stage and bank** | A prompt step costs one reading of the clock. The record names no payout, so it needs no token. |

It cannot show the time that a request waits in its sender's queue. That turned out to be the largest part twice, and showed only as the gap between a stall and its stages.

## Repeats of what is at the banks

The engine repeats all 7,000 at the new leader. Each was looked up, signed again, presented to a gateway and asked about at its bank. A bank with keys said "pending", so the engine was told that, and came again.

| Option | Verdict |
| --- | --- |
| The new leader presents all that it inherits | Tried before. It made hand-overs worse. |
| [Present each repeat, and let the gateway wait](../experiments/waiting-at-the-gateway) | Built. It ended the `pending` answers, but kept two receipts and two claims for each repeat. It was dropped on that count: its only run at full rate was spoilt, as below. |
| **Ask about a call's repeats by slot, every 300 ms** | Chosen. It needs no receipt and no round of the ledger. It can only say "paid", and all else goes the careful way. |

If their gateway is lost too, the gateway that is asked looks them up at their banks. It then attends them, or the sweeps would ask as well and mark them as settling late.

A few claims were granted and never sent. With a fence those were taken over after 0.6 s, and with keys only after 2 s. No safety rests on that wait, since the key makes a second copy harmless at any time,
so the log's instant payouts now have 0.3 s. At first they had 0.6 s, but a claim that a new ledger leader commits is dated from that election, and so waited 1.5 s. Look-ups at a bank with no limit of its own were capped at 500 a second, and now at 2,000.

## Leaving a node

| Sender | Was | Is |
| --- | --- | --- |
| The client, of a silent leader | It gave all to the followers after a timeout, and they passed it on. | It asks who leads, and goes straight there. |
| The client, of a leader that is cut off | It stayed, since the banks' answers kept coming. | Those answers say that there is no leader. |
| The client, after a slow leader has handed over | Its queue went on through the slow link. | It takes the queue back. |
| The client, of a leader that returns | It still counted as stalled, and shared its work with nodes that were cut off. | A new term clears that. |
| The log, of a silent gateway | 0.6 to 0.7 s | 0.35 s |
| The log, of a slow or cut-off gateway | It kept 128 payouts there at all times. | A gateway is shunned once a later frame has passed through another. A timeout could not tell it from a slow ledger. |

## A slow leader

A leader had to seem slow for 1.2 s, because one pause stays in its readings for 1 s. It now also hands over after four reviews in a row that were each held up by 50 ms, if its successor is calm.
A pause that is too short for an election cannot cause that. The readings now include how late a node's own timers are.

The first version sent the lead out of its site in `PlacementTest`. So early, a plain delay still looks like strain, and earned the long rest. The rest is now shortened once the delay shows.

## Wrong guesses

**That three clusters could share 32 cores,** to get more trials. They used 25 cores, never warmed up, and waits reached two minutes. No answer was wrong in 3 million payouts, but nothing was measured.

**That cheap repeats would be enough.** They ended the refusals, and left the stall as it was.

| Fault, and longest stall in s | Before | With all of the above | Refused, before and after |
| --- | --- | --- | --- |
| The log's leader freezes | 1.52, 0.95 | 1.48, 1.01, 1.30 | 2,077 and 3,369; none |
| A gateway freezes | 3.52 | 0.71, 0.71 | 1,380; none |
| The leaders' site is lost | | 7.05, 4.54 | |
| It is cut off from the other sites only | | 2.60, 2.39 | |
| The log's leader has a slow link | | 2.30 | |

In the first row no stage took over 0.3 s, and the oldest payouts were done in 0.83 s while younger ones took 1.48. The client [sent its newest request first](pushing-back.md) once its queue was 100 ms long,
so the middle of the queue waited until all of it was gone. It now keeps the order for 2 s. So new payouts do wait behind the repeats, but the longest wait is shorter.

Across sites that queue hardly moved. A payout held the log's door until its claim was granted, about 110 ms, and a new leader's door aims at 80 ms until it has learnt better. By reading, it first shrinks to its least, which passes 1,000 a second.
Where the quorum is far, and claims take no longer than their distance explains, a payout now leaves the door once it is logged.

Those two changes, the returning leader and the 0.3 s were measured only together. A lost site fell from 7.05 s to 1.75, and a freeze from 1.48 s to 1.28.

## Each row against its floor

The goal was 1 s and no refusal for one node or site, 4 s for a group's restart, and 5 s for everything. Times are in seconds.

| Row | Floor | Worst | The rest |
| --- | --- | --- | --- |
| Frozen log leader | 0.30 to elect, and one round | 1.28, **missed** | A successor that had led before took 0.47 to 0.52, and one that had not 1.16 and 1.28. No stage took over 0.29, so it is the engine's queue before cold code. No warm-up practises repeats. |
| Frozen ledger leader | 0.30, and one round | 0.46, against the 0.4 of the last release, which was not run beside it | A claim took 0.37 to 0.42. The 0.1 after the election was not traced. |
| Frozen gateway | 0.35 to notice, and one enquiry | 0.69, met | Look-ups queued for up to 0.16, and 7,000 receipts were presented again. |
| Lost site | 0.39 to elect; for a claim that was never sent, 0.3 more and about eight round trips | 1.75 and 2.00, **missed** | Most of what was in flight took 0.8 to 1.3. Unsent claims lay for 1.0 to 1.3 after the election. Three trials of eight were answered `overloaded`, which was not traced. |
| Slow disk or processor | 0.4 to 0.5 to hand over | 0.69, met | Payouts go on meanwhile. |
| Slow link | 0.55 to decide, and 0.2 for the word to arrive | 0.90 for the ledger; 2.39 for the log, **missed** | The old leader took up to 1.1 to have a payout logged and 0.8 to reach a gateway. Taking the queue back did not lower the worst, which was 2.30 before. |
| Gateways or ledger restart | [a start](short-restarts.md) | 2.47 and 2.77, met | The backlog cleared at once. |
| Log restarts | a start | 6.68, **missed** | Payouts that were due over six seconds all ended at about 6.5. Logging took up to 1.4 and repeats 0.9, on cold code. |
| Everything restarts | after a real loss of power, the 12 that [a lane waits for a copy of itself](../log/README.md), on which safety rests | 14.01, **missed** | Twenty-two processes started on one machine. Whether that wait applied here was not checked. |

The 330 s of faults on one site brought no election or hand-over without a fault. Thirty minutes on noisy machines were not run.

## Every trial

A **stall** is the longest [added wait](../docs/performance.md) of any cash-out through a fault. `scripts/stall-figures ROW...` measures it at 6,000 a second, with five replicas,
and banks that have keys and take `--bank-ms 1000,3000`. All nodes shared one machine of 32 cores (AMD EPYC), with a young log and no file beside the load. No answer was wrong.
The trials are from before the log had one owner for each payout. [The manual](../docs/performance.md) has later figures.

| Fault | Row | Trials | Least, s | Worst, s | Most refused in a trial |
| --- | --- | --- | --- | --- | --- |
| The log's leader freezes | `frozen-log` | 5 | 0.47 | 1.28 | 0 |
| The ledger's leader freezes | `frozen-ledger` | 5 | 0.39 | 0.46 | 0 |
| The busy gateway freezes | `frozen-gateway` | 5 | 0.61 | 0.69 | 0 |
| The log leader's site, of three that are 30 ms apart, is cut off | `lost-site` | 5 | 1.30 | 1.75 | 892 |
| The same, but the engine and the banks still reach it | `lost-site` | 3 | 1.96 | 2.00 | 73 |
| A leader's syncs take 400 ms: log, ledger | `one-slow-disk` | 1 each | 0.09 | 0.10 | 0 |
| A leader or the busy gateway runs a tenth of the time | `one-slow-processor` | 1 each | 0.20 | 0.69 | 0 |
| All that the log's leader sends is 200 ms late | `one-slow-link` | 5 | 1.36 | 2.39 | 0 |
| The same for the busy gateway, or the ledger's leader | `one-slow-link` | 1 each | 0.70 | 0.90 | 0 |
| One of two watches has a slow disk | `slow-disk:watch` | 1 | 0.19 | 0.19 | 0 |
| The board leader's processor or a ledger follower's link is slow | those two | 1 each | 0.07 | 0.09 | 0 |
| Every gateway restarts | `gateway-restart` | 5 | 1.84 | 2.47 | 0 |
| Every ledger replica restarts | `ledger-restart` | 5 | 2.37 | 2.77 | 1,286 |
| Every log replica restarts | `log-restart` | 5 | 5.77 | 6.68 | 24,099 |
| Every node restarts | `power-loss` | 3 | 13.35 | 14.01 | 38,147 |

A restart is timed from the processes' start. Each refused payout was paid on a retry. With one slow node, waits were usual again within about 2 s.
A trial leaves out the 2% of payouts that their banks had for over 3 s. With those, the worst of all site trials was 2.83 s.

These are not bounds. A replica that leads for the first time runs cold code, which gave the two freezes of over 1 s. If a second leader falls silent within 5 s of
the first, it [takes longer to be missed](../replication/README.md#what-happens-when). Without cores to spare, a fault leaves a backlog that
takes many seconds to clear. The section above accounts for each row.
