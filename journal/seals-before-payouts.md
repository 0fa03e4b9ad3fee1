# Seals before payouts

## The problem

With a quarter of the cores withheld, a seal took 21.6 s of its 30, and a late seal costs the bond. The rule was to be that a seal never waits for payouts.

## What a seal shares with them

| Shared | Work that could be ahead of a seal |
| --- | --- |
| The replica's loop, and Raft's log | What the door lets in: 20,000 cash-outs and 16,384 rows of a file. The command that closes a window has no door or queue of its own. |
| The writers of ids, book and archive | At the leader 196,608 rows, which is 20 s at a starved 10,000 a second. |
| The same at a peer, which must agree | **No bound.** A follower syncs an entry long before it writes the rows, and the leader never asked how far it was. |
| The window itself | Once six are unsealed, no more are reserved, and the last is filled until its margin. So the slower the lane, the larger that window, with only 15 s left for it. |
| The peer's report | It comes from the peer's busy loop, and is given up after 0.5 s. |
| The sealers' two threads, and the board's loop | Nothing, but they share the processors. |

Every bound was in rows, and a deadline is in seconds.

## The options

| Option | Verdict |
| --- | --- |
| Let the seal pass the rows | Impossible. It is a hash of them. |
| Write the archive before the ids and the book | Not built. It spares a seal about half of the work ahead, and bounds nothing. Readers and the durable point also rely on that order. |
| Give the sealers' threads priority | Java's priorities do nothing on Linux. |
| Log nothing while a seal is over 2 s late | Built, and **it lost the bond in the forced test.** All that had waited came in when the seal was done, and that was 10 s of load. |
| **The same, and after a late seal let in only 3 s of work** | Chosen. |

`SealRoom` times each window from its closing until two replicas have worked out its seal. Any two can get it to the board, so one slow machine holds nobody up, even if it leads.
A seal that took over 1.5 s shows how many rows the lane can seal in a second. The room for unsealed rows is then three times that, and doubles with each prompt seal.
Rows wait at the door meanwhile, so callers are pushed back, and after 10 s they hear `overloaded`. A file stops sooner than cash-outs, and leaves them a quarter of the room.

The room is never under 4,096 rows, since a seal can be late for other reasons. Windows that hold none of this leader's rows do not count at all.
The first version counted them. After a power cut, followers replay for up to 2.8 s once there is a leader, so it would have cut the room just as the backlog came.

## The forced test

In `SlowWritersTest` the replicas write 1,000 rows a second and are offered 3,000. Before, the lane missed a deadline, whether all were slow or only the followers. Now every seal comes within 15 s of its reservation, and the writers stay busy.

## On real processes

A new cluster with three replicas had three cores, beside three busy loops. The log's writers and sealers were set to `nice` 12, and 6,000 payouts a second were offered for 40 s. Each build ran once, on a busy host.

| | Least time left for a seal, s | The bond | Paid within the generator's 15 s, a second |
| --- | --- | --- | --- |
| 0.5.0 | none | **lost,** with two convictions | 666 |
| With `SealRoom` | 21.8 | whole | 137 |

Why it paid a fifth as much was not traced. Rows that wait at the door use up the generator's patience, and the old build had logged more than it could seal.

## What is left

The first late seal finds about 3 s of load ahead of it. So a lane whose replicas all become eight times too slow at once can still miss a deadline, as can one whose disks stop.

**Cost.** Cash-outs wait while all replicas but one are over 2 s behind. They used to be paid until the window's margin.
A file flat out on 32 cores got 79,000, 83,000 and 93,000 a second, against 81,000 and 98,000 before. No log of the real day on separate machines said that payouts had waited.
