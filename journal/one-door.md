# One door

## The problem

Eleven limits bounded a log node's work, and each follower had its own. Room came back after 500 ms whether or not the payment side had kept up, so a slow gateway opened the door.
A lane without a window refused every payout, each refusal cost about as much as a payout, and each came back several times a second.

The HTTP window aimed at a stay of 80 ms. Between sites 30 ms apart a payout needs longer than that to be claimed, so a new leader shut its window to 32 KiB to learn the distance.
On 28 machines a file got 14,000 a second of 35,000, beside idle processors. The probable cause is that its least room allowed for one round trip, where it makes three: 1,712 rows in 120 ms is 14,000 a second.

## The door

`Admission` stands at the leader, and counts rows from their arrival until their claim is granted. A payout waits for a window inside, until its `wait_ms`, so it keeps its place, and repeats are still answered meanwhile.

| Room for cash-outs | Verdict |
| --- | --- |
| Twice the best recent rate times the shortest stay | Not built. The shortest stay is that of a tiny round, so the room would spiral down to rounds that are too small to be cheap. |
| The same, with slack for a queue | Not built. When disks slow from 10 to 500 ms, it throttles the lane for the 5 to 10 s in which it still believes the old stay. |
| **20,000 rows** | Chosen. It needs no memory, so it survives a change of leader. The HTTP window keeps a slow lane from filling it. |

| Room for a file | Verdict |
| --- | --- |
| Whatever cash-outs leave of a fixed room | Not built. A file would fill it, and each cash-out would wait behind 8,192 rows. |
| **As before, by the cash-outs' wait, and one round while they have a backlog** | Chosen. It doubles with each pass afterwards, and also starts so after 2 s without a cash-out, which is how an outage ends. Across sites it allows for three round trips. |

So a file nearly stops for as long as cash-outs take over 300 ms, plus 12 round trips between sites, whatever the cause. That rule's gain was not measured by itself.

At first every late round counted, with a cut every 20 ms. On 28 noisy machines, where cash-outs took 216 ms and one in a hundred 1.2 s, the file got 4,500 a second beside idle processors.
One pause of some machine made a dozen cuts before the first could show. A long wait now counts only if its round began after the lateness was first seen, and after the last cut, which is then a third.
That was tried only in a unit test. Lateness that lasts still starves a file, even if the file is not its cause.

## The HTTP window

The simulator ran an outage of 5 s at 6,400 a second. The floor for the longest stall is 5 s.

| Window | Longest stall, s | Overtaken by, s | Seeds |
| --- | --- | --- | --- |
| Aims at 80 ms | 5.7 to 6.4 | 1.3 to 2.2 | 3 |
| Half a second of the recent rate, and at least 256 KiB | 5.9, 6.3 | 1.2, 1.4 | 2 |
| A quarter of a second, and at least 128 KiB | 5.6, 5.8 | 0 | 2 |
| Aims at 400 ms | 7.0, 7.8 | 0 | 2 |
| The same, and grows to twice its mean use | 6.4 to 7.1 | 0 to 1.8 | 3 |
| **The same, and grows to 1.25 times its mean use** | 6.3 to 6.7 | 0 | 3 |

Other changes landed between these runs, so only the last three rows compare well. On one machine the aim matters little. It matters between sites, where the simulator has no distance.

The window by rate learns nothing, and is a third shorter. But it cannot tell slow disks from a queue: by its rule, a path of 600 ms brings it down to its least, which then carries 2,200 a second.
A large least limit does not suit the learning one either, which takes a stay under that limit for the path. The simpler window is kept in [experiments/window-by-rate](../experiments/window-by-rate/README.md).

**Wrong guesses.** A wide start seemed right for a new leader. In the model, 512 KiB kept a cold lane's requests for 15 s, because the first to leave had hardly stayed and the limit grew further. It still starts at 128 KiB, and does not grow while a queue builds.
Then one burst on a calm lane earned the whole 4 MiB. After an outage the backlog came in as one lump, went through each stage together, and was paid 2 s later at once.

**Cost.** Under lasting overload a request now stays up to 1 s in the node, where it stayed 200 ms. It would otherwise spend that time in the engine's queue, in the same order.

### The aim follows the distance

The aim of 400 ms was made for three sites, and applied in one too. It was the main reason why the simulator's calm lane fell from 9,000 a second to 7,500: *carrying* a load means that nobody waits 0.5 s, and a lane that is nearly full had a queue of almost that length inside.
No work was added: a payout costs the full leader 104 to 116 µs. Of that, 8 to 16 are the counts' sweep, whose reads come in lumps.

The aim is now 100 ms, plus ten round trips to the lane's quorum. Followers measure that too, so a new leader has it at once.

| Aim in one site | Longest wait at 8,000; 8,500; 9,000 a second, s | A flood's longest stay in the model |
| --- | --- | --- |
| 400 ms | 0.58; not run; 0.88 | under 1 s |
| **100 ms** | 0.36; 0.33; 0.51 | under 200 to 250 ms, as in 0.4.0 |

After an outage of 5 s the lane catches up at 7,650 a second, which is nine tenths of 8,500. Why lists are 2 to 7% slower on real processes was not traced.

### A path that grows longer

With a site and its watch cut off, grants waited 300 to 630 ms for the board. The window took that for a queue, and learned otherwise only at its least. So on 28 idle machines the banks got 500 to 3,000 a second.
`Shrinking` now checks whether a quarter less in flight has shortened the stay. If not, that stay is the path's, and the limit goes back up.

| Paid a second | Before | Judged at a half | **Judged at three quarters** |
| --- | --- | --- | --- |
| The model, at 6,000: 200 ms become 500; 700 | 2,170; 1,770 | 4,840; 4,580 | 5,380; 4,970 |
| The model, in one site: 20 ms become 200; 500 | 5,300; 4,230 | 5,620; 4,620 | 5,650; 4,230 |
| The simulator, at 4,800: a site is cut, by seed | 3,030; 3,310 | 3,400 | 4,550; 4,520 |
| The same: a ledger that is really ten times too slow | 3,200 | 3,200 | 3,070 |

The site cut's longest stall only fell from 7.2 and 5.9 s to 5.6 and 5.9, and some cash-outs were now overtaken by 2 to 3 s. That was not traced.
It is used only across sites. In one, it gained little, and misjudged a queue that three nodes shared: one took a wide window and starved the others, so an engine without the library waited up to 7.1 s for 6.6. That can still happen across sites.
Comparing the stays that were seen failed: on a cold lane the first to leave have hardly stayed, so its queue passed for a path. The stay before is therefore worked out from the bytes held and the rate.

## What stands in the way

With this door, on the 28 noisy machines, a backlog drained at only 9,000 a second, where the same lane had carried 28,000. That was not traced. One suspect is the window: if jitter alone brings the mean stay over 400 ms, it shrinks, and takes some seconds to learn the path.
The other is the dispatcher, which then scanned 300 gateways for each row. The window's two gauges at the leader would tell them apart.
