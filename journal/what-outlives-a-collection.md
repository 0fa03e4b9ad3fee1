# What outlives a collection

**Problem.** The lane's leader is the limit of the target. On separate machines, at 6,000 cash-outs and a file of 35,000 a second, it took 155 and 160 µs a payout in two runs, against [a limit of 86](where-the-time-goes.md#the-limit).
Its collector took 21 to 23 of them. A follower's took 1, though it allocates about half as much.

So the first guess, that the leader makes too much garbage, was wrong. The cost was the payouts that wait 1 to 3 s for their banks. A young collection finds them alive, and marks and moves them one object at a time, with a cache miss for each.

## Method

A whole cluster filled four cores at 2,000 a second, and its profile showed only that. [A rig](../experiments/leader-rig/README.md) therefore stands in for all but the lane and the board. The lane had a leader and one follower, 2 GB heaps, and 3 million accounts, or at first 20 million.
Figures are threads' processor time for a payout, without the compilers. **The host was shared, and one build's cost varied by 40% within minutes.** So only differences in one kind of thread, or between spans that alternate, mean anything. The rig's HTTP has no TLS.

| Before, µs | All | Collector | Front loops | Workers and readers | Dispatcher | Replica's loop and sync | Archive, ids and the rest | Allocated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| singly, 8,700 a second | 225 | 54 | 73 | 19 | 20 | 22 | 37 | 35 KB |
| in lists, 15,000 a second | 141 | 37 | 14 | 33 | 12 | 12 | 33 | 21 KB |

## Rows that wait are held in arrays

| Objects kept while a bank works, by reading | Before | Now |
| --- | --- | --- |
| The decision, in case its round must be asked about again | 13 | 2 for its id, and two arrays for the whole call |
| Its body and key | 6 | 2 |
| Its leaf, and its batch's tree | 5 | two arrays for the batch |
| The open payout, its waiter and its place in the table | 8 | 2 |
| **A row** | **32** | **6** |
| A single request's HTTP/2 stream | about 30 | about 18, since it drops its headers |

Every replica also keeps the last 131,072 cash-outs' leaves, which are now in the same arrays.

The relay could have dropped its decisions once they had left the door. But it asks again after an election, which spares the engine an `unknown`, so it keeps them encoded. That costs 0.9 µs and 0.5 KB a row.

| Each change | Its own gain |
| --- | --- |
| Rows in arrays | At 3,500 singly and 6,000 in lists, the collector took 30 and 23 µs before, and 13 and 8 after. |
| No headers while it waits | Not measured apart. With both changes, singly, the collector took 11 and 14 µs, where it had taken 54 to 65 at a rate a fifth higher, on a larger log. |
| Fewer copies in the Raft log's frames, decisions and JSON's absent fields | Under 1 KB a payout. No time showed. Reading leaves out of their array adds as much again. |

## A file's results gather by their age

A gateway sent a file's results every 25 ms. A slow bank spreads a frame's results over seconds, so they came a few at a time. Each part repeated the room of 14 banks, and cost the leader a turn on two loops and a write to the engine.

The rig's gateways switched among three rules in turn, at 11,000 rows a second:

| Front loops and dispatcher, µs a row | | | |
| --- | --- | --- | --- |
| every 25 ms | 27.7 | 26.2 | 24.8 |
| the same, with rooms in only three parts of a beat | 26.0 | 24.6 | 23.2 |
| that, and gathering for an eighth of the frame's age | 20.0 | 18.3 | 17.9 |

**Gathering by age gains about 6 µs, and was built.** A quick bank is as before. With a bank of 1 s, a file's row is answered up to 125 ms later, and stays open for that long. Cash-outs are not affected.
Leaving rooms out gains 1.6 µs, and less once parts are fewer. It would also need to know which leader has heard them, so it was not built.

## Collectors

Before the changes, with 5,000 singly and 8,000 in lists offered, on four full cores. Each cell is two spans of 15 s.

| | All, µs | Collector | Longest pause, ms |
| --- | --- | --- | --- |
| generational ZGC | 192, 196 | 44, 50 | 36, 47 |
| generational Shenandoah, with huge pages | 185, 172 | 40, 35 | 34, 39 |
| G1, with huge pages | 124, 132 | 7, 13 | 165, 209 |

The short pauses there are mostly waits for a core. On an idler machine ZGC's longest were 2 to 9 ms.

After them, a whole cluster on 16 quiet cores took 5,000 singly and 12,000 in lists, with real gateways, slow banks and every answer checked. Three runs of each build took turns, with ZGC on one half of the machine and G1 on the other.
The spans were 13 s, soon after a cold start, and the file was still catching up, so the mix differed between runs. The builds were 8fdb194f and 7fc69755, which also differ in the gateways and in a file's room.

| | ZGC before | ZGC after | G1 before | G1 after |
| --- | --- | --- | --- | --- |
| All three replicas, with compilers, µs a payout | 284, 228, 221 | 189, 204, 205 | 247, 197, 190 | 169, 205, 194 |
| Their collectors | 27, 28, 27 | 12, 7, 7 | under 8 | under 7 |
| Their front loops and dispatchers | 59, 52, 51 | 40, 48, 50 | 50, 47, 44 | 37, 48, 46 |
| A cash-out's added p99, ms | 180, 160, 163 | 186, 174, 105 | 205, 116, 117 | 165, 114, 79 |
| The last young pauses, ms | | | 12 to 61 | 8 to 73 |

The collector's gain is clear there, and that of gathering is within the noise. In the runs that had caught up, a file's row waited 120 to 150 ms beyond its bank's time, where it had waited 60 to 75.

**ZGC stays.** G1 is now at most a tenth cheaper, and its pauses will grow with the target's three times as many open payouts. Its p99 was no worse here, so it deserves one run on separate machines.

Not tried: the parallel collector, whose young pauses copy what G1's do; ZGC with huge pages, which needs a setting of the host; and full object headers, since compact ones were already on.

## Arrays from the socket to the archive

The stretch from a batch's signing to its answers is now in arrays, and that gained, because those rows live long. The other stretches' objects die within a round, and cost only their making.
Encoding a leaf, parsing it and encoding its record take about 1.1 µs of the archive thread's 3.7, by the profile. That bounds what a rewrite there could gain at 1% of the leader, so it was not built.

## What remains

These are cores of the leader's 8 on separate machines, in the calm, with 200 million accounts. Each column is one run.

| | 6,000 and the file: before | before | with both changes | 20,000 and 17,000 rows: arrays only |
| --- | --- | --- | --- | --- |
| Young collections | 0.80 | 0.87 | 0.21 | 0.39 |
| Front loops and dispatcher | 1.35 | 1.44 | 1.26 | 1.75 |
| Workers and readers | 1.35 | 1.35 | 1.56 | 1.48 |
| All, with the kernel | 6.35 | 6.57 | 5.98 | 6.35 |
| MB sent a second | 66 | 66 | 73 | 78 |
| µs a payout | 155 | 160 | about 133 | about 172 |

The third run was catching up, and its rate of 45,000 is estimated from its bytes. The first two paid 41,000. **So the leader is at about 1.5 times the limit beside a file, and twice when over half are cash-outs.** It sends 1.6 and 2.1 KB a payout.
By arithmetic from these, the whole target needs about 8 cores, so one lane on such a machine has no slack.

- **Sending is the largest, and 72% of it is the same 290 bytes to four followers.** If two followers each passed them on to another, the leader would save 580 bytes, or about 14 µs on tunnelled machines. That makes one follower's progress depend on another's, and needs a way back to direct sending. It was not built.
  Leaving the commitment out of the command would save 128 bytes and 3 µs, for a new stored format.
- **A receipt is 0.8 KB,** and about 8 µs to make and write. Declining receipts stays off by default: an engine then checks none, and has none for its worker.
- **The rest is flat.** In a row of a file no part has over 9 µs: counts 9, HMAC and AES 6, parsing 4, the account's form 2. The JDK's AES-GCM allocates 2 KB for each key, which is a tenth of the garbage.
- The dispatcher is one loop, and was half busy at 20,000 cash-outs and 17,000 rows a second. It will be the first thread to fill.

`LeaderMemoryTest` holds a payout to 24 KB on its leader, without HTTP, and shows that one which waits keeps no decision.
