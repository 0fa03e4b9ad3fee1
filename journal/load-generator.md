# A load generator that does not measure itself

## The problem

`bench` counts each wait from when the payment was due, so any delay of its own is charged to the
cluster. It must also check every answer at hundreds of thousands a second, in bounded memory.

All figures here come from a shared 32-vCPU machine at load averages of 40 to 75. They show causes,
and are not the product's speed.

## Checking without keeping

Ninety million receipts are about 50 GB, so they cannot wait until the run ends. A decision is a
function of its number, and its id carries that number after a random prefix. Receipts are checked
during the run on other threads, and the banks' records are checked afterwards by making each decision
again. What is kept is four bits a payment, and one order-free sum for the references. The cost: with
one payment a request, the checks take a signature verification each, beside the cluster.

## Its own delays

| Seen | Cause | Change |
| --- | --- | --- |
| Pauses of 7 to 12 ms, and up to 56 ms | the parallel collector | ZGC: 15 of 17 pauses were under 1 ms in the same test |
| Heap after collection growing by 100 MB each time, at 100 a request | one waiting hold kept its whole list's receipts alive for two seconds | finished entries are cleared |
| 345 µs a payment in the first 2 s, 46 µs afterwards | cold code | it first runs against a dummy server inside itself |
| A backlog of 3 s before the receipt at 6,000 a second, with no thread above 50% | see below | a sending loop for each 3,000 requests a second |

Warming up on the real cluster by default was rejected: it would hide a cluster's own cold start, and
leave transfers at the bank that nobody asked for.

The backlog looked like a limit on connections. It was not: 256 and 1,024 connections gave the same
4,400 a second, while `--rate max` on eight loops got 18,500 from the same log. The kernel's
`schedstat` showed the sending threads running 46% of the time and waiting for a core for another 48%.
On an overbooked machine a saturated thread looks half idle.

## Frozen nodes

A short time-out cannot find a frozen gateway, because a healthy one may wait seconds for a slow bank.
Sending every slow request twice would double the load just when the cluster is slow. The client asks a
quiet node for its `/health`, on a separate connection, and moves its requests only if that goes unanswered.

The first limits, 0.2 s of quiet and 0.6 s for the answer, could add up to a second, three times what the
election takes. Giving up on a log is harmless, since a repeat gets the same receipt, so it now gets 0.1 s
and 0.25 s. A gateway gets 0.5 s, because a false alarm turns `executed` into `already_spent`. New requests
avoid either after 0.1 s of an unanswered question. Worst waits at 3,000 payments a second, on one machine
with a load average of 20 to 40 from other work:

| Fault | First limits | Now |
| --- | --- | --- |
| log leader frozen, three runs | 1.09, 1.17, 1.52 s | 0.49, 0.58, 0.85 s |
| gateway frozen, one run | 2.12 s | 0.74 s |
| all log nodes killed, and started 8 s later, one run | 19.1 s | 13.7 s |

In the last case 32,000 waiting requests each dialled the dead nodes five times a second. A node that
refuses the probe is now not dialled until it takes one. Of the 13.7 s, 8 are the outage, 3.8 the start and
warm-up of three JVMs, and the rest the backlog.
