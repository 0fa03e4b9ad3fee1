# Floods, tried again

**Problem.** Three stalls had no known cause: payouts left unfinished [beside a flood of demands](a-billion-decisions.md#payments-waited-on-the-largest-log), waits of 2.3 s and [6 s](cost-of-the-fixes.md), and [changes of leader in a cold cluster](bugs/cold-cluster-on-starved-cores.md).

Every run had four cores, which other work shared, and only the quick compiler. The machine's load average was 110 to 460. So these runs show how the system fails, and not what it carries.

## A flood of demands

The log had 240 million decisions about 200 million accounts, with five replicas, and its history in one test store at 60 ms a request. The 23 nodes took about two cores when idle.

| | 200,000 in two minutes | 200,000 an hour, for 150 s | The same for 120 s, after the fix below |
| --- | --- | --- | --- |
| single payouts offered, a second | 1,000 | 100 | 200 |
| mean sync, ms | 70 to 540 | about 400 | 18 |
| payouts logged | 67,997 | 13,827 | 36,000 |
| transfers at the bank, in the end | 67,997 | 13,827 | 36,000 |
| not known to be paid after a minute | not read | not read | 20,416 |
| the demands | stopped after six minutes, with a few thousand filed | given up: no block for 60 s | all 6,667 answered, the last in 340 s |

**Every logged payout ended,** with no help and within minutes of the load's end. No seal had less than 23 s left in the readings looked at. `bench` calls a payout unfinished once it has stopped asking, so the old 6.5% may have been paid too.

**But payouts stalled, at the design's rate too.** The cause is the shard's lease, which lasts 15 s from the last mark that the board took. In the third run:

| Seconds into the flood | 0 | 15 | 30 | 40 to 120 |
| --- | --- | --- | --- | --- |
| `ledger_lease_seconds` | 14 | 10 | 3 | 0 |
| payouts in hand | 9 | 29 | 162 | 500 to 2,900 |

The seven board nodes had one core or less between them. They made 118 blocks in 143 s, where 20 a second are allowed, and 13 held marks. The board's term rose by 21 in six minutes.
A mark is promised a turn in so many blocks, but the lease runs in seconds. Once it ends, gateways answer `ledger_unreachable`, and the repeats take more of the same cores.
The lease also stayed at 0 for 90 s with only demands running. In the first run it ended before the first demand, under the payouts alone.

One thing made it worse, and is fixed: [the shard's lead went round](bugs/slow-board-moves-a-shards-lead.md).

**Still open.** The lease bounds what a snapshot can pay twice, so it was not lengthened. [Marks now come twice as often](bugs/slow-board-spaces-marks-too-widely.md) on a slow board, which is enough at about a block a second.
`BoardMarkTest.aBoardThatIsSlowToTakeMarksStopsNoPayment` is expected to fail. The first stall, on a billion decisions, left no trace, so this need not have been its cause.

## A cold cluster on four cores

`bench --rate 30000 --shed` for 20 s, just after `up`, paid 1,607 a second, with a longest wait of 5.1 s. **No group changed its leader,** and nothing was refused or unfinished.
The longest pause of a node was 381 ms, where a starved follower waits 600. This is one run, and a longer pause would still cost the lead.

## The waits of 2.3 s and 6 s

The same cluster then paid lists of 100 flat out, 16 at a time, for 25 s: 4,000 a second, with a longest wait of 1.1 s. **Neither wait came again,** but that is a small part of the rate at which they were seen.
