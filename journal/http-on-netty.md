# HTTP on Netty alone

**Problem.** A lane's front loops saturated first, and 48% of their time went to reading requests and writing answers. The server was Vert.x, [chosen](http-and-peer-transport.md) to spare us plumbing.
But the limits on strangers had come to need ten of its internal classes, and a test that failed on any other version.

## Options

| Option | Result |
| --- | --- |
| Netty with a child channel for each stream | Not built. In the prototype a leader took 42 µs a payout with it, against 33 with the frame listener. |
| Our own framing, over Netty's HPACK | Not built. It took 26 µs there, and we would own HTTP/2's defences against resets, empty frames and floods of settings. |
| Netty's whole codec, by its frame listener | Chosen. |
| A beat for the whole loop, which sleeps and then reads every socket, as in the prototype | Not built. Front loops also hear gateways, and gateways' loops hear the ledger. Each such answer would wait 2.5 ms more. |
| A beat for each connection, which is taken out of epoll until the next multiple of 5 ms | Chosen. It costs two more system calls a beat, and does nothing for many thin HTTP/1.1 connections. |

A beat that went by the rate alone would slow a caller that sends one request after another. So it also needs eight open requests.

## What each change gained

These are three spans of 2 s from [one harness](../experiments/http-cost/README.md), without TLS or JSON, on four cores of a busy machine. Each is the loop's processor time for a request, in µs.

| | Server, 6,000 a second | Server, 50,000 | Client, 6,000 | Client, 50,000 | Allocated by server; client |
| --- | --- | --- | --- | --- | --- |
| Vert.x, and a timer for each call | 34 to 36 | 13 to 14 | 47 to 51 | 11 to 12 | 5.0; 3.5 KB |
| Netty, one buffer for a turn's writes, shared headers, one timer for all calls | 29 to 30 | not run | 48 to 50 | not run | 2.3; 2.7 KB |
| and the beat | 12 to 16 | 4.4 to 5.3 | 42 to 45 | 8 to 9 | the same |

A waiting request holds 1.4 KB in server and client together, by the heap's growth from 750 waiting to 6,000.

**At a low rate the library hardly matters.** A wake-up costs several times as much as a request, so the beat gained three times as much as the rewrite. The harness's client wakes for each request that it sends, and gained almost nothing.

## The peer transport

I expected spare system calls there, and `strace` showed none: a follower's round is one wait, one read and one write. Three small things changed, and none was measured by itself.
Calls share one timer. All links tick at the same instants, so an idle loop wakes once for their heartbeats. And read buffers, which had shrunk to 64 bytes on quiet links, stay at 8 KiB or more.

## What it costs

- We now own HTTP/1.1's keep-alive, pipelining and `100 Continue`. `Http1Test` covers them.
- A busy connection's request waits up to 5 ms to be read. It would have waited for the same round anyway.
- Vert.x brought its own DNS client. Names now go to the system's resolver, on a thread of their own.
