# Pushing back by flow control

**Problem.** Offered twice what it carried, a lane made callers wait for seconds, and in one run of three it lost its leader. It read and parsed everything, refused what did not fit, and was sent it again.
A [cold cluster](bugs/cold-cluster-on-starved-cores.md) did so at a tenth of that load. Work that is never read costs nothing, so the queue should stay with the sender.

## How much to let in

| Option | Result |
| --- | --- |
| A limit on streams | Not taken. It counts time at the bank, and would cap slow banks near 7,000 a second. |
| A fixed window, as in the prototype | Not taken. 512 KiB is 25 ms of a warm lane's work, and over a second of a cold one's, for each connection. |
| Each connection adjusts its own window, as TCP does | Not built. A connection that others have squeezed takes their queue for the path's own delay, and then squeezes them. |
| Aim at the shortest stay of the last 10 s, plus a margin | Not built. Under lasting overload that shortest stay includes the queue, so the aim creeps up. |
| One limit for each priority, shared by the connections, and adjusted by the mean stay | Chosen. |

A stay is known to hold no queue of ours only if the request entered under the least limit. So only such requests can raise the aim, and any can lower it. While a queue lasts, the aim is learned afresh: after 1 s, and then ever more seldom, up to 20 s.

`InFlightLimitTest` puts the limit before a model of a lane. It refuted three of my versions.

| Version | What the model showed |
| --- | --- |
| Learn the unavoidable delay from whatever leaves while the limit is least | Those had queued under the earlier limit. A cold lane learned its own queue, and stays reached 3 s. |
| Learn it from stays that are capped against outliers | With a path of 600 ms, it paid 767 a second of 3,000. |
| Adjust four times in each aimed-at stay | After a slow spell, stays remained at 2.1 s. Adjusting half as often ended that, so the limit had probably swung enough to look unqueued. |

A window that was given cannot be taken back. So a connection begins with the protocol's 64 KiB, and a calm hour earns no more than twice what was used.

## Requests that wait for something else

A payout that waits for an audit or a `ref` would fill the window, and keep out payouts that could go. Routes say when a request is passed on, but one forgotten path would then throttle everyone.
So a request also stops counting once a clearly younger one has been passed on.

## The sender's queue

Flow control only moves the queue. In order, each request would leave just before its time limit, and end unknown. The client therefore sends its newest instant request first once its queue is 100 ms long.
It also no longer takes a node that pushes back for one that is down. That had sent the load round through the followers.

## What it gained

A warm local cluster and its generator shared four cores of a busy machine. Flat out it paid 7,900 single payouts a second. Offered 30,000 with `--shed`, it paid 8,600 and 7,500, of which 6,500 and 5,500 within 250 ms, and kept its leaders.
An earlier run, less warm and on a busier machine, paid 5,900, only 2,200 of them in time, and had one change of leader. The goal of 90% in time was missed. How much of the wait was the starved generator's own was not measured.

Without `--shed`, a flood measures only the generator's backlog: a tenth or less was in time.

**Cost.** After a stall, the oldest requests wait longest. When disks turn very slow, the limit first falls, and in the model takes up to half a minute to recover from a path of 3 s.

## A call with no time left

`PushBackTest` failed once in CI: of a flood of 3,000, only 1,772 were known to be unsent. The calls that had been sent timed out first, which opened the window, and those behind them then left with milliseconds to live.
So an overloaded server got more work, and their senders could no longer be sure that nothing had happened. A call that was pushed back for nine tenths of its time now ends unsent. A new case forces that order, and the old one is unchanged.
