# One queue at the engine

## The problem

On the real day a frozen leader kept some cash-outs waiting for 30 s, while younger ones took 1 to 3 s. The client had no queue of its own.
It gave each request to a node's connection pool at once, and that pool sent its newest request first once its oldest was 2 s old.
A repeat went to the back of whichever node's pool was next. A silent leader lost its requests after 0.7 s, even if no other node had been elected,
so after an outage of 4 s, 18,000 payouts went through followers to the same leader.

In order, the longest wait is the fault plus the repeats ahead. With the newest first it is the time to drain, which is that divided by (1 − load).

## The design

`RouteQueue` holds a lane's items above the transport, by the time of their first try. It asks the transport one thing: whether a request is already waiting for the leader's connection.
So at most one request waits below it, and everything else can still be given to another node, or ended as not sent. `LaneLeader` says when the leader has changed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does the queue know of room? | The transport calls back when nothing waits in it. | A count of requests out, which includes those at slow banks. The callback that asks whether a request is still wanted, which some clients never call: "not sent" would then be a lie. |
| Where do items wait while no node leads? | Here. | At the followers. Each then compiles and runs the whole front, and has a queue of its own. |
| What does a refusal pause? | The queue, if the whole request was refused as overloaded. Otherwise only its row. | Pausing for any `no_leader` or `no_window` row. One damaged id would slow every cash-out, and a caller would be told "no room" when the lane has no window. |
| When is a silent leader left for followers? | When one has heard it for 0.5 s in a row. | Never: a link that fails between the engine and the leader alone would stop the lane. After a time-out: that is the old rule. |

"Has heard it" means entries or a heartbeat in the last 150 ms, which `/health` now reports with the term. A [busy leader's notices](a-busy-leader-stays.md) do not count, so a busy leader keeps its requests.

## What it gained

Longest stall in the [simulator](a-simulator-with-costs.md), in seconds, by seed. The second column adds this change alone, to the old payment path.

| Fault, and cash-outs a second | Before | With the queue |
| --- | --- | --- |
| The lane stands still for 5 s, at 6,400 | 19.1, 19.0 | 6.5, 8.9 |
| Site cut, at 6,400 | 15.4, 8.2, 7.5 | 9.2, 6.0, 5.8 |
| Frozen leader, 2,000 beside a file | 4.9, 6.3 | 4.9, 3.3 |
| Frozen leader, at 6,400 | 1.5, 1.9, 2.2 | **2.8, 3.0,** 1.8 |
| Power cut, at 4,800 | 49 to 54 | 45 to 54 |

The frozen leader got worse. The simulator then let one request gather 100 cash-outs, which stood for 2,000, and such lumps on four connections overtook each other. That was put right in the model later, together with other prices, so it was not timed apart.
The power cut needed the other changes: its leader was voted out six times.

## Both orders, under lasting overload

On the new path, with the newer prices. The lane carries about 8,400 a second. Two seeds each.

| | Paid a second | Prompt | Half waited, s | Longest, s |
| --- | --- | --- | --- | --- |
| **12,000 a second for 20 s** | | | | |
| oldest first | 8,380; 8,430 | 0% | 6.3, 6.1 | 11.8, 11.0 |
| [newest first](../experiments/newest-first/README.md), once 2 s behind | 8,475; 8,365 | 62%, 60% | 0.2 | 31.4, 30.6 |
| oldest first, and at most 2,000 waiting | 8,535; 8,280 | 99% of those taken; 30% refused at once | 0.3 | 0.5 |
| **An outage of 5 s, at 4,800** | | | | |
| oldest first | all | 47%, 49% | 0.7, 0.5 | 5.4, 5.2 |
| newest first | all | 73% | 0.1 | 10.4, 10.5 |

Newest first wins only where a bound wins by more, and a refusal tells the worker at once. So the order is fixed, and the bound is the engine's choice.
It is off by default because it cannot tell overload from a fault: in an outage of 5 s at 6,400 it refused 24% of the next 20 s's cash-outs, all of which would have been paid within 5.4 s.

The bound counts items. One in seconds would admit everything until the head was that old, so the wait would overshoot by the ratio of overload.

## Wrong guesses

- **A question that is still out shows that the leader is silent.** After a cut had healed, the question that it had swallowed stayed out for 2 s. The followers answered meanwhile, and the leader was left. Questions are now asked again after 0.25 s.
- **Followers that hear a leader mean that there is one to use.** After a restart the winner may apply its log for seconds. `/health` says `elected` for that, and the client waits.
- **A later term always wins.** A lane that is restored from a backup uses its terms again, so after a second's search any term will do.

## What stands in the way

An engine without the library gets none of this. With a time limit of 3 s and a repeat at the next node, a frozen leader costs it 3.4 s at 4,800 a second, which is its own limit and little more.
After an outage of 5 s it waited 8.4 to 10.6 s, against a limit of 6.9. Its requests used up their time in its own connections, reached the lane just before they were given up, and went to the back again.

| Cure | Longest stall, s | Verdict |
| --- | --- | --- |
| The lane takes the whole backlog in | 13.3 | Rejected. Repeats of rows that have no slot yet are replicated too, and everything ends together. |
| The same, with a queue inside that repeats join by id | | Not built. On paper it barely fits, since the lane cannot tell an old payout's second try from a young one's first. |
| Answer `pending` at once under a backlog | | Not built. The oldest payout's third try still stands behind 3 s of others at the engine. |
| The engine doubles its time limit after no answer | 7.0, 6.4 | |
| **The same, with [a shorter queue inside](one-door.md#the-aim-follows-the-distance)** | 6.2 to 6.6, in 7 runs | Chosen, so the guide's rule changed. An engine that keeps a fixed limit of 3 s is not cured. |
| **The same, with relayed answers in bytes and not JSON** | 6.2 to 6.5, in 12 | Chosen. The leader's bytes for a payout fell from 1,130 to 925. By itself it took 0.12 s off the mean of 8 seeds. |

Each of a client's up to four threads has its own queue and connections, so the order holds within a thread, and only roughly between them.
