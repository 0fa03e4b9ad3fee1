# One busy connection

## The problem

A connection lives on one of a log node's loops, which also parsed, encrypted and answered its requests. A single cash-out took that loop 52 to 56 µs, so one connection was full at about 18,000 a second.
The Java client opens up to four connections for each of its threads, and gathers. An engine with a plain HTTP/2 client usually has one, and sends singly.

## The options

| Option | Verdict |
| --- | --- |
| Tell engines to open more connections | It works today, but a default should be right. |
| Advertise fewer streams, so that clients open more connections | Many clients wait instead, and slow banks need the streams. |
| Always handle requests on other threads | Two more hand-overs for each cash-out, at any load. |
| **Other loops help above 10,000 requests a second** | Chosen. Below that nothing changes. |

The connection's loop then only reads and writes. Helpers change every 5 ms, so that what arrives together still shares a round.

A request takes its place in the connection's window before it is handed over. Otherwise a helper that fell behind would push nothing back, and the route's door would refuse instead.

## What it should gain

**The higher limit was not measured.** In a profile of a leader at 23,000 single cash-outs a second, 672 of 1,584 samples on the front loops were in framing and in writing answers, which stay with the connection.
That profile leaves out system calls and TLS, which stay too. So the estimate is at most 2.4 times, or 43,000 a second, and likely about twice.
A test shows that helpers handle the requests and push back. The load generator cannot yet keep to one connection.
