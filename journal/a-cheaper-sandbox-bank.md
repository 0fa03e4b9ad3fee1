# A cheaper sandbox bank

**Problem.** On a machine of 8 cores, the sandbox bank took 4.3 at 41,000 transfers a second, so it would have capped [the real day](where-the-time-goes.md) near the target. When repeats swamped it, 142,000 requests filled its 2 GB heap.

| At 41,000 a second | Cores | µs a transfer |
| --- | --- | --- |
| its four loops | 2.3 | 55 |
| ZGC | 0.8 | 20 |
| the clerk, which keeps the books | 0.3 | 7 |
| the machine's tunnel | 1.1 | 27 |

So four loops would be full at 72,000 a second, and the machine at about the same.

## Where it went

A bank with keys takes one transfer in a request, and each has a delay of its own. So nothing was shared: a transfer went to the clerk to be looked up, set two timers in a heap of 14,000 or more, woke its loop, and left in a packet of its own.
[A driver](../experiments/bank-cost) that sends as gateways do showed 22% of the time in sending, 14% in the collector, 12% in the clerk and 4% in the heap of timers.

The floor is HTTP/2 itself, with one request read and one answer written. That was about 45% of the first profile.

## What each change gained

Each pair of builds ran side by side on four cores of a busy machine, at 9,000 a second each, with ZGC. The figures are three spans of 5 s after 35 s of load. Every answer was `executed`, and none came early.

| Change | µs a transfer without it | With it |
| --- | --- | --- |
| A millisecond's transfers share one timer, and a turn's look-ups one trip to the clerk. | 104 to 116 | 93 to 104 |
| The keys' ages are plain numbers, the answers are made once, and the bank's name is read once. | 103 to 107 | 91 to 97 |
| both | 112 to 116 | 79 to 92 |
| A waiting request drops its headers, which were a third of its 3.2 KB. | 75 to 97 | 77 to 96 |

The last saves only memory. A request's query is now parsed once, where a look-up parsed it three times; that was not timed.

**The price** is that an answer is up to 1 ms late, which the load generator counts against the cluster.
A tick of 5 ms took 68 to 74 µs where 1 ms took 76 to 81, in one run of each. It was not chosen: it would add 2.5 ms to every wait, and hand gateways their answers in bunches, as no real bank does.

A bank now has three loops for every four processors. On a machine of its own with 24 GB, its heap is 6 GB, which holds the 200,000 requests that its server admits.

## On its own machine

These are two runs of the real day, with all of the above but the dropping of headers. Other roles changed between them too, and the host withheld a core in the second.

| | Before, at 41,000 a second | After, at about 37,000 |
| --- | --- | --- |
| Loops; ZGC; clerk, in cores | 2.3; 0.8; 0.3 | 1.7; 0.07; 0.2 |
| µs a transfer, without the tunnel | 82 | about 53 |
| Idle cores | 3.2 | 4.1 |

The collector's fall comes of the larger heap and the keys' ages together.
By arithmetic, 70,000 a second then takes 3.7 cores and about 1.8 for the tunnel, with each of six loops about half busy. **That rate was not run.**

| Not built | Why |
| --- | --- |
| Lists of transfers with keys | Real providers take none, so the gateways' cost would be flattered. |
| No look-up before the delay | A repeat of an old key would then wait out the delay again, which changes what a recovery costs. |
| Several bank processes | The checks read one journal. This is the next step, if one machine is not enough. |
