# A gateway process is several independent gateways

**Problem.** The same program must fit a 64 MB heap, 300 times on one machine, and carry 100,000
payments a second when it has cores.

**Chosen.** Each event loop runs a whole core, with its own status, vouches, ledger connections and
bank queues. A payment never changes thread inside the gateway, and nothing is locked. Cores race
each other through the ledger exactly as separate gateways do, so there is no second concurrency
rule to get right. One core with a pool of threads for the cryptography was not built: it adds two
thread hops to every payment, and its one loop would still write every bank request.

**What it costs.** Each loop polls the board and the watches, and learns for itself that a bank is
slow: two mixed requests in a row each waited 770 ms for the same slow bank, apparently on different loops.
Only the answer waits; the other banks have their transfers by then. The 750 ms was kept, by reasoning: a
shorter limit would answer `in_doubt` for a bank that is merely far away, or for a busy machine, and the
client's next try would report a first payment as `already_spent`.

**Measured**, on 32 cores shared with other work (load average near 30), three gateways of four loops:

| Load | CPU on the gateways' loops, for each payment |
| --- | --- |
| 115,000 a second, 100 a request, 14 banks | 36 µs, with the retries of holds |
| 6,000 a second, one a request | 443 µs, while the compiler was still at work |

So 100,000 a second takes about four busy loops (arithmetic; one gateway alone was not driven that
hard). An earlier profile of the first load was flat: 31% reading and opening receipts, 8% signatures,
and over 20% requests to banks, since a request for 100 payments becomes 14.

With `-Xmx64m` and the first compiler only, a gateway was resident in 132 MB when idle and 180 MB after
paying 10,000 receipts in one request, which took 0.6 to 0.8 s. One 16 MB string in a request used to
exhaust that heap; it is now refused before it is decoded.
