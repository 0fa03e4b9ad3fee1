# Repeats with a `ref` jam, and keep themselves jammed

**Open.** The cause comes from one record and from reading. Nothing was run again, and neither the fix nor its tests are built.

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

## The loop, by reading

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

**What is not known.** The record has no queue lengths and no profile, so `log-read` is the likeliest full queue, and no more. Cancellations share it.
The feed and the index read on `log-query`, which no check of a `ref` uses, so **their stall is not explained**. They share the cores, two loops and the store's barrier with the checks, but plain repeats pass most of those too.
It may be a second loop: a reader that is behind asks for a full page, gives up, and leaves that page to be made for nobody. The first page that came had 9,677 events and took about 2 s, 20 s after the repeats had stopped.

## How old it is

| Commit | State |
| --- | --- |
| 3aa52690 (0.4.0) | It abandons the first look-up after 1 s too. But a lone row gets no second one, and then has its lane's answer, so the caller leaves. **This loop is not there.** |
| a1b5bc69 | It adds the second try and the answer `unknown`, so that [no payout is acknowledged without its place](../turns-of-early-payouts.md). That closes the loop. Its tests have a silent lane, and no busy one. |
| 3afe7658 | It has the loop. `RefCheck`, `RefDoor`, `LinkedRows`, `BoundedReads` and the packages `refs` and `query` are the same as in 3a1f863a. |

## The fix, as designed

**First, let a repeat's own lane end it.** In `RefCheck.logAndReserve`, a row that `Step.LOG` found logged already goes to `Step.PAY` before `reserveLogged`. That reads only the book and the ledger, on `log-repeat` for a cash-out, and leaves a row with a `ref` to the backlog.
If the outcome passes `Verdicts.hasGoneOut`, that is the answer, and the row reserves nothing. The rule is today's, and only its source changes, so no payout is acknowledged that may lack its place. Any other row goes on as now.
This would have let 832 of the 1,032 callers go, each at its first repeat after its payout had ended. It costs an unsent repeat one more read of the book.

**Second, count the work until it ends.** The first part does nothing for payouts that stay unsent, such as a batch that awaits approval. So `RefDoor` takes a check's room back only when its last question has ended, and its room for cash-outs shrinks to what a leader answers well within 1 s.
The others then wait before their timers start, or hear `overloaded`, and each check that starts can finish. `reserveLogged` starts no further step once its time is over, since `LateTurns` or the next repeat does that work.
The size of the room must be measured. A silent lane would fill it, so it should be counted by lane.

| Option | Why not |
| --- | --- |
| Longer timers, or more readers | The same jam comes with more callers. |
| Acknowledge when the time ends, as 0.4.0 did | A later rival can then take the part of an acknowledged payout. |
| Remember who has a place | A new leader has forgotten it, just when all repeat. |
| Tell callers to pause longer | Engines that follow today's manual would still jam. |

## The tests, as designed

Both use `RefRig`, on simulated time, with `Priority.INSTANT`. Both should fail today, which has not been seen.

1. **A repeat of an ended payout needs no look-up.** Pay a wage and its claw-back. At the leader, set `readersBusy` and pause `queries`, as `RepeatsInFlightTest` does. Repeat the claw-back, and expect `paid`. Do the same for a recorded one and a cancelled one.
   Today each should get `unknown` after 5 s. A follower that is unsent and has no place must still get `unknown`, which `TurnsTest` guards.
2. **A crowd drains.** Give the rig's readers a fixed price of 5 ms a task, which is new. Log 200 holds in a batch that is not approved, and let 1,000 callers each send one release of 20 in it, and repeat after 250 ms until it is acknowledged.
   Count the readers' tasks that the same 1,000 need when sent one after another. Expect every caller to be acknowledged within three times that work's time, and a cancellation in the middle to be answered. This one needs the second part.

Then run `office` with seed 71006 again, unchanged, and see whether the feed and the index still stall.
