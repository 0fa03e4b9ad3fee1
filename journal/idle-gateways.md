# What gateways cost, idle and at work

## Idle

**Problem.** Fifty idle gateways took 2.5 cores, on the machines that must take the work when a site is lost. The profile was flat: each made about twelve calls a second, at over 2 ms each, because code that runs so seldom is hardly compiled. The compilers took a third.
So the cure is fewer calls. A gateway that is one of over 24, and has had no receipt for 20 to 40 s, now **dozes**.

| Calls a second | Awake | Dozing | What it costs |
| --- | --- | --- | --- |
| The board's status | 2 | 0.25 | The first payment waits for a fresh one. An idle gateway calls itself unready up to 3.5 s sooner when the board is down. |
| Two watches' vouches | 2 or more | 0.25 | The first payment waits for them too, for up to 0.25 s. A watch that takes longer counts by what it said up to 8 s before. |
| Amendments | 2 | 0.25 | It learns of one up to 4 s later. |
| Five ledger replicas' pins | 2.5 | 0.6 | A watch that the ledger unpins counts there for up to 8 s, and not 2. |
| 14 banks' returns and rights | 1.6 | 0.1 | None while any gateway pays into the bank. Otherwise they take turns, two a second between them. |
| Retired certificates | 0.5 | 0.5 | |

The [reserves](warm-reserves.md) get rows, so they stay awake and failover is as quick as it was.

Two gateways of a trust file of 300 ran side by side, one of each build, for 32 s from a minute after their start. It is one run on a crowded machine.

| Milliseconds of processor a second | Before | Dozing |
| --- | --- | --- |
| The main loop: status, vouches, pins and returns | 15.4 | 6.3 |
| Amendments | 5.4 | 2.0 |
| Compilers | 17.6 | 9.0 |
| The other loops, which here answered the log's questions in both | 9.8 | 10.2 |
| All | 52.7 | 31.2 |

In a whole fleet those questions go to the gateways at work, so an idle one should take about half of what it did. **That is far from the floor,** which is nothing: timers still read the trust file and the settings twice a second.
Slowing every gateway of a large fleet was rejected, since those at work need a fresh status.

## At work

**The goal of 10 µs a payment is missed, and nothing here moved it.** One gateway paid 4,000 a second in lists, into keyed banks that take 1 s, under async-profiler. Its paying loops took 58 µs a payment, the ledger's connection 7, and collection 7.

| Share of the paying loops | % |
| --- | --- |
| Netty and HTTP/2, for one request a transfer | about 30 |
| The kernel: waiting, reading and writing | 12 |
| Hashes, the cipher and signatures | 8 |
| Each other method | 1.2 at most |

The prototype's 10 µs has banks that take lists. With a request for each transfer, the codec and the kernel alone are about 24. Nothing short of a client of our own for HTTP/2 would halve that.

## The ledger's leader

On 28 machines its main loop took 0.48 cores at 41,000 a second, so 55,000 needs about 0.65. Its profile is flat too: applying is a tenth, and noting attendance a twentieth. It was left alone.

Its waits matter more than its processor. A claim took 121 ms there, of which 48 were the commit and 60 the witness.

- **Claims left in bunches.** A loop may have 32 calls out, 2 ms apart, so with a trip of over 64 ms all left together and later claims waited for the first to return. They now spread over any trip. In `ConveyorTest` the longest wait falls from the trip less 60 ms to under a tenth of the trip. The simulator's rounds are too few to show it: 4.6 and 3.7 s for a cut site before, and 4.1 and 4.0 s after.
- **A far witness has one call out at a time,** so a grant waits one and a half round trips on average, where one would do. This was not changed.

## Checked independently

A dozing gateway pays nothing on a status from before a suspension, if the board answers. Freezes are the ledger's, and its sweeps do not doze.
But with a watch that takes 0.4 s, it paid a second after a fork that a gateway awake would have heard of (`DozeTest`). So it now pays nothing until each watch has answered or its call has failed. That delays a dozing gateway's first payment while a watch hangs, but the gateways that a lane keeps warm do not doze.

A second check found that this held only between calls. A gateway that woke while its own periodic call to a slow watch was out did not wait for it, and paid 6 s after a fork. It now waits for that call too.
