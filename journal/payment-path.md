# The payment path, rebuilt

**Problem.** Release 0.2.0 spends about five times its floor on a payment, and has no room to spare. Profiles of 21 machines
(five replicas, TLS, banks with a median of 1 s) show where.

| Load | What the profile shows |
| --- | --- |
| 6,000 single payouts a second | 8.1 to 9.2 cores. The leader's two front loops spend 180 to 210 µs on a payout. Encrypting one takes three times as long as in a list, because the loop wakes for each packet with cold caches. The log runs 460 rounds a second and the ledger 850. |
| the same on a cold cluster | The front loops fall behind, their health probes go unanswered, and the client sends everything again through the followers. One run paid 2,500 a second and refused 134,000. |
| lists of 100, flat out | 87,000 a second, and no thread is half busy. A commit takes 42 ms, since the leader sends 3.7 KB for each payment: 1.0 to the engine, 1.0 to a gateway, 1.2 to its followers and 0.5 to the watches. |

## The design

1. **Work gathers where it enters, and stays together.** A busy loop reads its sockets on a beat. The single requests that it reads
   become one list, which is one submission to the log, one request to one gateway, one signature check and one claim.
2. **A batch is sent without what its receipts repeat,** and an engine may decline its own copies.
3. **A round wakes one thread on each follower.**
4. **One scheduler, `Stage`.** `Urgency` is set at the door and travels with the work. A stage stands before each scarce thing: a route, a
   lane's log, a leader's readers, a gateway's memory, a bank's rate. It refuses at once when it is full, and drops what its caller has left.
   `Conveyor` is the one way to turn items into batches. Nothing else queues work for a payment.
5. **What cannot go now is not kept in memory.** A payout whose bank is down or backed up is `pending` at once, and the one reconciler
   sends it later. So no bank holds up another.
6. **At most once is decided in the module `spend`,** which knows nothing of queues.
7. **An idle node is quiet,** and work that is off the path (the archive, the watches) takes whole runs of entries.

Each step is measured alone, and goes if it shows no gain.

## What each step gained by itself

Two fresh clusters on the same machines differ by up to 2 cores and 15 ms, which is more than most steps gain. So a trial build switched each step on and off
on one running cluster, for 8 s at a time and twice in turn, at 6,000 single payouts a second. Cores are those of the servers' processes.

| Step | Cores without | Cores with | Added p50 without, with, ms | Kept |
| --- | --- | --- | --- | --- |
| A client fills one connection before it uses the next | 8.9, 9.1 | 8.2, 8.2 | 27, 29; 28, 31 | yes |
| A follower syncs on its own loop (the followers' cores alone) | 3.4, 3.4 | 2.8, 2.8 | no change | yes |
| Single requests become one list | 8.1, 7.8 | 8.2, 8.2 | no change | see below |
| Receipts go to a gateway as a frame | 7.9, 7.7 | 8.2, 8.2 | no change | see below |
| A commit notice after 25 ms, not 5 | 10.1, 9.4 | 10.1, 9.5 | no change | no |

The cores without the two middle steps were measured later in each turn, as the compiler's work fell, so the pair shows no gain at this rate and no loss either.
A loop that wakes for every packet finds little to gather. They are for a busy leader: a frame is 320 bytes a receipt against 970, and a list is one call
to the leader where a follower forwards. **Neither was timed alone at a high rate,** because the trial at 24,000 a second collapsed, as told below.

A follower syncs on its loop only while its last sync took under 2 ms, and only for frames of up to 64 KiB. So a disk that turns slow holds the loop up once.

Declining receipts looked like the largest gain in lists, in one early run. **Three runs in turn did not bear that out:** 62,000, 74,000 and 82,000 a second with receipts, and 77,000, 73,000 and 79,000 without.
The generator's CPU halves, but the lane does not go faster, so the leader's bytes to the engine were not what held it back.

A payday file seemed slower than on 0.2.0 (60,000, 51,000 and 73,000 a second, against 79,000, 73,000 and 74,000). So three steps were switched off on one running cluster, for 12 s each. None is the cause.

| Switched off | The file's rate, thousands a second |
| --- | --- |
| nothing | 98, 61, 84, 83 |
| one read in a turn | 89 |
| syncing on the loop | 92 |
| filling one connection first | 77 |
| all three | 82 |

### Gathering on a timer

The same trial measured the two ways to wait on purpose. Both are in [experiments/gathering](../experiments/gathering).

| With followers syncing on their loops, and | Cores | Added p50, ms |
| --- | --- | --- |
| no timer | 7.7, 7.3 | 24, 30 |
| the log's front loops reading every 2 ms | 7.2, 7.0 | 25, 27 |
| those and the gateways' loops | 7.6, 6.8 | 31, 34 |
| 4 ms between the log's rounds | 7.1, 6.7 | 30, 28 |
| all of those, and 2 ms between the ledger's | 7.0, 6.9 | 31, 34 |

One run with 4 ms everywhere added 15 ms to the median and saved 1.3 cores. **The guess that wake-ups were most of the cost was wrong on these machines.**
Halving the log's rounds saved about half a core of seven and a half, and no setting came near PostgreSQL's cores. The wait is the number that matters,
so neither timer is in the product, and point 1 of the design gathers only what one turn of a loop reads.

## Overload

At 24,000 single payouts a second the cluster paid 2,200 a second for each of two generators, changed its leader every few seconds, and stayed so until the load ended. A trace in the client showed the order.

1. The leader's front loops went quiet for over 250 ms. Netty reads up to 1 MB from a connection before it runs any task, which is 3,000 requests, or 400 ms of work.
2. The client's probe went unanswered, so it gave up 5,000 requests for each of its loops, and sent them to the followers.
3. A repeat costs far more than a new payout, and each went through the one loop that forwards. That kept the leader behind.

| Change | Result |
| --- | --- |
| A heap of 10 GB, not 3 | Collection at 18,000 a second fell from 1.4 cores to under 0.1. A waiting request holds about 7 KB, most of it Vert.x's and Netty's. One run at 24,000 held, and the next, at 20,000 after a change of leader, collapsed. The default is now 6 GB where the host has 24. |
| One read of 64 KiB from each connection in a turn | Offered 28,000, it paid 11,300 for the one generator whose report was read, refused nothing and kept its leader. |

The excess now waits in the senders' socket buffers, so **waits still grow to seconds, and the door does not refuse at once.** By the profile, refusing an HTTP/2 request would cost
about half as much as serving it, so a leader that refused two requests in three would have no time left to pay. The refusal has to happen in the client,
by a small flow-control window, which was not built.

## Two faults that the profile found

- The leader's reply to a batch of outcomes had become empty, which means "I no longer lead". Each batch was then replicated again every 25 ms for 1.5 s.
  No test failed, since the book takes a repeat well. Decoding outcomes cost a follower three times as much as issuing.
- Only lists of 32 or more helped to fill the filter of ids, so a log that got single payouts asked RocksDB about each: 9% of its front loops. Any look-up now counts.

A first profile by `itimer` put reading requests at 5% of the front loops. Its ticks fell in step with the trial's beat. `cpu-clock` gave 21%.

## What it came to

[The manual](../docs/performance.md) has the runs. The path is steadier under single payouts, and a fifth faster in lists on one machine. **It takes as many cores as before on separate machines, and is no faster there in lists.**
The scheduler, the frames, the module `spend` and the reconciler were not timed alone.

## What is left

A single payout takes the leader's front loops 120 µs even when they are busy, on these machines, so four loops carry under 30,000 a second. Over half of it is the kernel, TLS, Netty and Vert.x, and
the rest is flat. The next steps, in the order of their likely gain:

1. **A server on Netty alone,** with one small object for a waiting request, and a window that makes the client refuse.
2. **No object for each payment inside the log.** A payout still allocates 23 KB on the leader, of which 5 are its receipt's text and its packing.
3. **Trace cash-outs beside a file.** The file still has a fixed room, and not one set by their measured wait.
4. **A quiet board.** It takes 0.6 to 0.9 cores at any rate.
5. **Fewer rounds at banks with keys,** which is [modelled](one-round-with-keys.md) and not built.
