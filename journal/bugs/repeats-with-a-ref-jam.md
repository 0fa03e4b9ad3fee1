# Repeats with a `ref` jam, and keep themselves jammed

**Fixed.** The same record hid two more loops, in the feed and in the index. In all three, work that came too late was thrown away and asked for again.

**Found by** [the promise check](../promise-check.md): plan `office`, seed 71006, at 3a1f863a, with the whole cluster on four cores.

## What the record shows

The last log node that was restarted served again at 10:37:16. The office sends one payout to a request, and repeats an `unknown` within half a second.

- From 10:39:20 to 10:40:00 the clients had stopped, and the office sent only these repeats: 1,125 ids, 200 calls a second, spread evenly over six nodes. 8,059 of the 8,070 answers were `unknown` with `awaiting_ref`.
- Their median was 5.3 s. 87% took from 5 to 6.9 s, and the others from 4 to 5 s.
- All 30,770 such answers in the run had the detail "It is logged, but may not have its place". The first came at 10:33:57, before any fault.
- Repeats without a `ref` took about 1 s between 10:38:20 and 10:39:00. From 10:39:20 on, the log's nodes gave their metrics in about 20 ms.
- The lanes went on ending the payouts. The office gave up on 1,032, at 10:40:23. By the log's dates, 789 of those had been paid, recorded or cancelled before 10:40:00.
- One claw-back got `unknown` 211 s after the feed had called it `paid`.
- Other work suffered. Most cancellations failed or took 6 to 10 s, and one batch's cancellation went unconfirmed for over a minute. The feed's reader, which waits 3 s for a page, got none from 10:37:37 to 10:40:45. The index could not read lane 0.

### No wrong answer was found

| Check | Result |
| --- | --- |
| "It is logged" | True of all 1,800 ids that were told so. |
| The 1,032 that never ended | 450 were cancelled, 265 paid, 117 recorded, and 200 are a `pay` that did not fit and stayed unsent. |
| The 265 that "read None, with 1 transfers" | They are those 265 paid ones. Nothing said "not found": each last answer was `unknown`, which has no `outcome` for the judge to print. The feed and the export call each `paid`. |
| The 2,192 answers `executed` or `refused` | Each `paid` has one transfer, and each other has none. No id had two slots. |
| The 1,120 of the 1,800 that were cancelled or stayed unsent | None fits beside the rivals that were executed. No 100 gave more than 100. |
| The 483 takers in the run that were acknowledged and then lost | None lost its part to a rival that was first sent after that acknowledgement. |

So the answers were late. But a caller that has heard `paid` can hear `unknown` afterwards, and must not take that for news.

## The loop, as it was

1. `RefCheck.judge` looks up the payout and what it names, at their leaders, and waits 1 s. A repeat takes the same way as a new payout.
2. When that time ends, `RefLookUp.within` answers as if no lane had spoken. The question stays in the leader's queue.
3. The lane then says that the id is logged. `Step.LOG` tells nothing of its outcome.
4. `reserveLogged` begins the look-up again, then reads the turns, reserves, and looks up the rivals, each after the other, all within 4 s. If that time ends, it drops even what it had found. Its steps go on for nobody.
5. With nothing found, `Verdicts.lackingPlaces` cannot see that the payout has gone out, so `LinkedRows.answers` says `unknown`. The step that would report the outcome is never reached.
6. The caller repeats, as the manual tells it to, and adds two more look-ups behind those that it left.

1 s, the lane's answer and 4 s make the 5.3 s of the record. The shorter answers fit a refusal by `BoundedReads`, which comes after 3 s in its queue.

**Why it does not drain.** A caller leaves only when a whole chain of questions ends in time, even if its payout ended long ago. The chains are slow because the callers have not left. Nothing sheds them:

- `RefDoor` lets 20,000 rows be checked at once on each node, and takes a row's room back when it is answered, while its questions still run.
- `BoundedReads` lets 1,024 ids of each kind of question run on the two threads of `log-read`, and others wait 3 s. That suits a caller who waits 10 s, and this one waits 1 s.
- Each look-up makes its receipts anew with a fresh `StoredReceipts`, so it reads and signs each batch that has left memory.

`Leaders.BUSY_LEADER_WAIT` states the rule that this breaks: a busy leader whose answers are no longer awaited never catches up. The door's two timers were meant for a silent lane, and take a busy one for silent.

The record has no queue lengths and no profile. In a later run the cores were simply full: a leader's `log-forward` had 6% of one, and each reader 2%. So no single queue is to blame.

## How old it is

| Commit | State |
| --- | --- |
| 3aa52690 (0.4.0) | It abandons the first look-up after 1 s too. But a lone row gets no second one, and then has its lane's answer, so the caller leaves. **This loop is not there.** |
| a1b5bc69 | It adds the second try and the answer `unknown`, so that [no payout is acknowledged without its place](../turns-of-early-payouts.md). That closes the loop. Its tests have a silent lane, and no busy one. |
| 3afe7658 | It has the loop. `RefCheck`, `RefDoor`, `LinkedRows`, `BoundedReads` and the packages `refs` and `query` are the same as in 3a1f863a. |

## The fix

**Callers wait before their time begins to run.** A check keeps its room in `CheckRoom` until its last question has ended. One that takes over 1 s and ends in `awaiting_ref` halves the room, down to 8 rows.
One that takes less adds its own rows, and any other a sixteenth of them. The room starts at its old size, so it holds nobody back until a check has failed. A cash-out that has waited 3 s for room hears `overloaded`.
Cash-outs have a room for each pair of lanes, so a silent lane fills no room of the others.

**A repeat's own lane can end it.** If a repeat may lack its place, `RefCheck` first looks up its own id alone. A payout that has ended needs no place, and gets its outcome though the lane of its `ref` is silent.
Any other goes on as before, so none is acknowledged without its place.

| Option | Why not |
| --- | --- |
| Longer timers, or more readers | The same jam comes with more callers. |
| Acknowledge when the time ends, as 0.4.0 did | A later rival can then take the part of an acknowledged payout. |
| Remember who has a place | A new leader has forgotten it, just when all repeat. |
| Tell callers to pause longer | Engines that follow today's manual would still jam. |
| A small fixed room, as first designed | It would cap a log whose lanes are far apart, with no jam in sight. |
| Learn a repeat's outcome by `Step.PAY`, as first designed | That hands an unsent row to the backlog, which could then reserve for a list's rows out of their order. |
| Stop `reserveLogged` when its time ends, as first designed | A caller that does not repeat gets its place from those steps. They are counted instead. |

`RefCrowdTest` gives a leader's reads 5 ms each, and has 1,000 callers repeat a release. Before the fix **none** was acknowledged in twice the time of their work. Now all are within three times, each with its part, and a cancellation passes meanwhile.
The two parts were not timed apart.

## The feed

A reader that fell behind asked for a full page, gave up after 3 s, and had it made anew. `SlowPages` now keeps a page that took over half a second for 10 s, and gives it to the same question.
In `FeedPagesTest`, such a reader got no event before, and gets all now. The index's pages are not kept, since it asks another replica each time.

## The index

**An empty index began with some sixty questions in a row**, to find its lane's newest decision, and began again if one of them took over 2 s. Here it was empty after a mere kill too, since it had saved nothing yet.
`FirstPlace` now asks once if the lane's first decision is young enough to keep. A longer search goes on from where it failed. Both cases of `FirstPlaceTest` failed before.

**A wrong guess came first:** that its pages were too slow for the 2 s to which each success set the wait back. That can happen, so `PageTimeout` now keeps the wait long while pages are slow, but it did not end this stall.
The cause was hidden, because searches queued for the index's threads until the log gave up on them, and said that the index did not answer. A search that has queued for 1 s is now told at once why the index is behind. Only the runs below show that.

## The same plan again

Each run is `office` with seed 71006 at 200 a second, on four cores of a busy machine.

| Build | Violations | Most `awaiting_ref` in half a minute | The index |
| --- | --- | --- | --- |
| 3a1f863a | 1,335 | 5,908 | not ready in 120 s |
| With the room and the feed's pages | 1 | 220 | not ready in 120 s |
| And `PageTimeout` | 1 | 152 | not ready in 120 s |
| And `FirstPlace` | 1 | 430 | ready in 23 s at its first start, which had taken 72 and 84; not ready in 120 s after its kill |
| And a wait of the pages' own | not judged | | ready after both kills, in a step of 72 s |
| 94030be8, which has them all | **0** | 504, just after every node was killed, and then 50 | ready after both kills, in a step of 93 s |

In the run with `FirstPlace`, the shared disk stalled for nearly two minutes just before that kill. Its repeats drained all the same.
It showed one more fault, by reading: an empty index asks its one short question before each try at its first page, and that answer kept the wait for the page from growing. Pages now have a wait of their own, which no test guards.
The run with that wait was stopped in its last step, for lack of time. **The run of 94030be8 passed**, with 48,297 decisions. It was the only one of that commit, and was made by someone who wrote none of the fixes.

The cores are still too few for this load. While they are full, calls with a `ref` take 2 to 4 s, and many hear `overloaded`.
