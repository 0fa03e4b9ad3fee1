# No caller can cost the bond

**Problem.** With one replica down, 65,000 requests for a list on one connection got an honest operator convicted. Nothing was refused. The release had
bounded each route that existed when it was written, and the routes added later had no bound. Three things combined.

- A token holder's request was charged 1 KiB, whatever work it caused, and the charge ended when its caller left. The work went on.
- A list's search of the book ran on the thread that writes the id index, in the queue that also closes windows.
- The node that took the request passed every one to the leader, which took them all.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| A limiter on the four routes that lacked one | It is what the release did. The next route would lack one again. |
| Fewer streams on a connection | A caller opens more connections, and payouts at slow banks need thousands of streams. |
| The public's fair queues for token holders too | They share a few threads among strangers. These routes mostly wait for another node, and hold no thread. |
| A route declares that it wants a bound | Forgetting is unsafe. |
| **Every route has a door, and a handler with a bound of its own says so** | Forgetting costs only speed. A payment takes an uncontended lock twice. |

The door is a `Stage`, which replaced `Throttle` and is also the queue before the lane's log. One door for all routes would let a flood of lists
keep out `pause`, so each route has its own. Doors do not bound what several nodes send one leader, so the leader has a stage for each kind of question.

A caller's search now runs on a reader. It still needs the writers to have caught up, which `Pipeline.barrier` does once for all who ask together.
At most one such step is ever queued. It takes two: the book may run ahead of the archive while the reader searches it.

## A wrong guess

The first test of a caller that leaves let its requests time out, and saw none abandoned. The Java client never resets a stream that it has sent whole,
because servers close a connection that resets many. So a server learns that such a caller has gone only when the connection closes. The longest wait
at each stage is what bounds the rest.

## What the first floods found

Flooding every route halted a board node and a watch, each through a public route and with no token. Both faults needed a crowd that hangs up, which no earlier test had.

| Fault | Cause | Mended by |
| --- | --- | --- |
| A watch overflowed its stack. | `Turns` started the next job inside the call that ended the last, and an abandoned job ends at once. | A loop in `Turns`. Giving two routes another executor would have left the trap for the next. |
| A board node halted on a long answer. | It set an option on a socket that had closed in the same turn of the loop. | Checking that the socket is open. |
| 60,000 requests for locked keys met no refusal, and the leader's heap reached 1.2 GB. | The route was public and checked a token in its handler, so it had no door. | The server checks that token. `AccessTest` fails for any guarded route that is served as public. |
| An idle lane refused to cancel 10,000 ids of 64 bytes. | The leader guessed their number from their bytes, and the guess was more than its queue holds. | Reading the list's count. |
| A list went on searching a backlog for a caller who had left. | Only the door looked. | Looking before each page. |

One stall was [mended later](bugs/abandoned-streams-block-a-loop.md). A token holder that hangs up on 18,000 unread HTTP/2 streams kept one of a log node's front loops busy for 13 s on a saturated machine.
Thread dumps show Vert.x visiting every stream for each write that fails. Sealing has other threads and went on, but the other callers on that loop waited.

## Priority

The same change mended a file's lost priority. It was worked out again from the length of whatever reached the leader, so on three lanes a piece of 256 arrived
as 85 cash-outs. `Urgency` is now set at the door, and a forwarded list names its priority in the call.
