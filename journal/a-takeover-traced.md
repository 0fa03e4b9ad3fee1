# A takeover, traced

## The problem

A frozen leader stalled cash-outs for 1.1 to 1.6 s on one machine, and for 2.7 to 4.4 s across sites. The floor is 0.4 s. Elections took under 0.6 s, and nobody knew where the rest went.

## On one machine

`scripts/restart-figures --replicas 3 --rate 6000 --file 20000 --warmup 25 --each 6 --trace frozen` ran three times on 32 cores, at 4bad0198, on a young log. Its host withheld processors in two of the runs. It samples every 0.2 s.

| Until | Seconds from the freeze | Floor | What happens |
| --- | --- | --- | --- |
| the engine reaches the successor | 0.4 to 0.6 | 0.35 | the election timeout, and the engine's search |
| the first new cash-out is logged | 1.0 to 1.2 | 0.01 more | About 7,000 repeats come first. The door is 128 KiB, which is 600 of them, and each holds it for 40 to 140 ms while the book and the ledger are asked. |
| the backlog is through the door | 1.2 to 1.6 | 0.1 more | The door grows to over 2 MiB. |
| The longest stall | 1.1, 1.5, 1.6 | | |

**The guess was cold code, and here that was wrong.** Only the compilers and the writer of ids passed 45% of a core. The successor mostly waited at its own door.

## On separate machines

These are the successor's cores of 8, at 6,000 cash-outs and a file of 35,000 a second, with 200 million accounts. It is one run.

| Second | The payment path | Of that, its 2 readers | Compilers | Rows opened or answered | µs a row, without compilers |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.6 | 1.06 | 2.1 | 11,200 | 230 |
| 2 | 3.2 | 0.39 | 1.5 | 20,100 | 160 |
| 3 | 3.0 | 0.27 | 0.7 | 25,300 | 120 |
| 8 and 9 | 3.7 | 0.02 | 0.3 | 43,600 | 85 |

After a cut site the readers used 1.7 of their 2 cores. A cash-out's repeat visits them three times, and each time it queued behind the file's repeats and the takeover's own reads. No machine waited for its disk, so **cold pages were no part of it.**

## What was changed

| Change | Gain by itself |
| --- | --- |
| Cash-outs' repeats leave the door once they wait only for the ledger, and have a queue apart from the file's. | In the simulator across sites, two seeds: 1.26 and 1.47 s fell to 0.93 and 1.15 beside a file, and 1.38 and 1.49 to 1.31 and 1.27 without. In one site, 0.75 and 0.89 became 0.82 and 0.70. Not timed on real processes. |
| They have readers of their own. | Not measured, since a simulated node has one core. A test holds the other readers. |
| A round that a follower was relaying when it won goes to its own door. It used to call itself, with every receipt in JSON. | An open payout of an engine without the library costs 1.41 first tries, from 1.50. |

At first every repeat left the door early. For lone repeats that is one more hand-over and one more message of a relay, which took that cost from 1.50 to 1.53. So only calls of several rows do.

## What was not

| Option | Verdict |
| --- | --- |
| A wide first door | Rejected unbuilt. A cold process would take in seconds of work, and the door's own rule would shut it again for the repeats' long stays. |
| No speculation in the compiler: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | Promising, and not shown. The successor's processor time in 3 s was 12.5 to 14.2 s against 14.9 to 16.1, and the stall 1.0 to 1.5 s against 1.1 to 1.6. But the host was noisier in the plain runs, and the cost to warm code was not measured. |
| Skip the visit to the dispatcher for repeats that are not open | Built, and taken out. After an outage a repeat is often just behind its first try, and then missed it: the stall rose from 6.5 to 6.8 s. |
| Let the takeover leave a file's rows for a second or two | Not tried. |

## A cut site

The simulator with three sites stalled for 7.4 s at 4,800 a second. **The guess was cold gateways, and that was wrong too:** it stalled for over 2 s at 800 a second, with every node idle.
The cut took one of two watches and three of the board's seven nodes. So every grant waited for a block, which came every 0.3 s, and 0.7 s at first.

| Simulated stall, s | Two watches | A watch in each site |
| --- | --- | --- |
| 800 a second, two seeds | 2.0, 2.2 | 1.4, 1.6 |
| 4,800 a second | 7.4 | 2.1 |

That rule guards against a rollback, and stays. [The manual](../docs/operating/payment-side.md) now asks for a watch in each site.

Both groups have leaders after 0.41 s, and the first claim reaches the new ledger at 0.77 s. The rest was not taken apart. The lead returns to the engine's site 3 to 5 s after the cut has healed, and that stalls less than the cut did.
In one simulated run the healing itself stalled for 2.2 s, which an unrelated change of timing brought out. The returning gateway [still took its bank for down](bugs/returning-gateway-sends-cash-outs-to-the-backlog.md).
After a power cut a far replica may still win, and hand over to a second cold leader 2 s later. That was not changed.
