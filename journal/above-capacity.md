# Above capacity

## The problem

Offered 40,000 cash-outs a second, a lane paid 29,000, refused almost nothing, and made every one up to a minute late.

## Where the queue was

| Place | Holds | At 29,000 a second |
| --- | --- | --- |
| The door and HTTP/2's windows | what stays 100 ms, or 400 across sites | 0.1 to 0.4 s |
| The transport | one request | none |
| The library's `RouteQueue` | in `TallywayClient` up to 256,000 items, and in the generator up to 500,000 | 9 and 17 s |
| The generator's own lateness, once it has that many out | all that is due, until its patience of 60 s ends | the rest |

So the queue was at the engine, [by design](pushing-back.md), and the node never saw what it might have refused. The library had [a bound](one-queue-at-the-engine.md#both-orders-under-lasting-overload), which was off, since it also refuses a fault's backlog.

## With the library

A fault and an overload both leave a long queue. Only the second keeps growing while the lane works.

| Rule | Verdict |
| --- | --- |
| A fixed number of items | It refused 24% of the cash-outs after an outage of 5 s. It stays as the engine's choice. |
| Refuse while the oldest is over some age | The same after any longer fault, and the wait overshoots by the ratio of overload. Not built. |
| A grace of 3 s, and of 15 s after a standstill or a new leader | Written, and dropped unrun. A cut site can slow a lane to a third with neither sign. |
| **One grace of 10 s of work, and then a ceiling that only sinks** | Chosen. |

After the grace the ceiling is one second of work above the queue, and follows it down. A backlog that drains, however slowly, never meets it. A queue that presses against it has the ceiling sink to 3 s of work, over some seconds.
So a false alarm costs a part of the load, and not every cash-out until a long backlog has gone.

**That alone was too patient with a flood.** On three starved cores, a cold lane that paid 2,900 a second was offered 12,000. It refused nothing for 14 s, and cash-outs waited up to 47 s.
So the grace also ends once the queue has grown by 8 s of what the lane carried while it was calm, and a ceiling that is met falls at once to 10 s of work. A fault cannot do the first in under 8 s, since it brings no more than the usual load.
A client that has never seen its lane calm cannot tell a flood from a cold start, and gives the whole grace.

**And it was too quick with a slow lane.** The simulator's leader stays cold for about 25 s after a power cut. With the load left on, 42% of the cash-outs were refused. Its tests stop the load before that.
So a load that the lane has carried before has 30 s of grace, and its ceiling only sinks slowly. That run then refused nothing.
A load counts as carried only after two calm spans of 2 s. With one of 1 s, the window took in the start of an overload, which then passed for the usual load.

Only a new call is refused, and before anything is sent. The library's own repeats always have room. It cannot know that an engine has sent the same id in an earlier call, so `NotSent` speaks for one call, as it always did.

Every run of a fault in the simulator's tests must now refuse nothing, since a refusal would hide its stall.

## Without it

Over HTTP/1.1 a node already refused at once. Most HTTP/2 clients send a request's head at once, and queue only its body for the window. So the node can see that queue, and its age.
It now answers 429 to a request whose body has not come after 5 s, on a connection whose window is full. No handler has seen it, so that is true, and costs little. The guide has always said to send it again.

On those cores, Node's client offered 16,000 a second. 10,707 requests heard 429, after 4.6 s typically and 6.6 at most, and none of the 9,000 ids that were looked up had been logged.
**A wrong guess** was that a queued body has not begun. That client deals a small window out over many requests, and 749 of them hung for 30 s. So only a body of which 64 KiB has come is now spared.

Opening the windows and refusing the excess at once was rejected. [Parsing and refusing](overload.md) once took 30% of the logs' time, and the order is lost.

## What is left

- The first cash-outs of an overload wait longer than the rest: at 1.4 times the capacity 4.3 s in the simulator, and in a flood up to about 13 s. That is the price of the grace.
- A client that holds back heads too, or has no stream left, still hears only its own time limit.
- An engine that repeats after a fixed 3 s still waits 8 to 11 s after an outage of 5 (K80). Only the order of first tries would cure that, and the lane cannot know it.
- A file gets nothing while cash-outs are over capacity.
