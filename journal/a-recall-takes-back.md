# A recall takes back, and never cancels

**Problem.** A transfer in a bank file that nobody has fetched can still be stopped. When an outcome changed, the log picked the payouts that no longer fitted, and cancelled them there. Three faults were left, and the first two had tests that were expected to fail.

| Fault | Cause |
| --- | --- |
| After an undone return, two releases were paid where one fitted. | The later was pending at a bank without files, or lay in a plain outbox. The log picked it as the loser, in vain, and let the earlier leave. |
| A wage and its replacement were both paid. | The bank accepted the wage after rejecting it. Nothing started a review, and the wage read `unknown`, as it does when the ledger is silent. To cancel on that would have cancelled sound replacements. |
| A small release that fitted was cancelled with a larger, earlier one that did not. | Both read `at_bank`, so the larger counted first. |

All have one root. A cancellation is for ever, so the log had to choose before it could know which transfers had left.

**Rule.** The log asks back every payout at a bank that would not be sent now if all its rivals had left. What comes back is `not_sent`, and meets the ordinary check before its next trip. What does not come back counts as having left.
A wrong guess now costs a minute, so the log may also act on an `unknown`.

| Part | Where |
| --- | --- |
| Who is asked back | `FollowerRecall`, `Standings.judgeLast` |
| The wish, and the attempts that came back | `TakeBacks`, `Departing` |
| A late acceptance is a fact, which only starts a review | `Fact.Kind.REOPENED` |

The bank's side did not change: a withdrawn attempt gets the answer that a cancelled one gets, and the file is made again without it. The route `/v1/payments/departures` and the second round of judging are gone.

## Options

They were weighed by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| Have the ledger say which transfers have left | It knows that only of fetched files. An [earlier fix](bugs/unfetched-release-outranks-a-fetched-one.md) did this, and left the first fault. |
| Ask back every unsettled member of a family that does not fit | This was the first plan, and it loops. A misfit that has left keeps the family over its limit for days. A sound relative passes the ordinary check, is reviewed when it reaches its bank, and is asked back again. |
| Ask back what the ordinary check would refuse if it were unsent | It also takes a payout back for an earlier rival that is unsent, and that rival is being cancelled for it at the same moment. |
| Ask back what would not fit after all others that are out of reach | Chosen. Whatever passed the ordinary check passes this one, so nothing goes round. |

## Traps

- **An attempt that came back is remembered for ever.** A cancelled slot answers "void" by its state. A freed one can be claimed again and paid, so after a crash in the middle of a withdrawal its old file would have counted as stuck, and a person may send a stuck file by hand. The record is read only for an attempt that is no longer held.
- **The slot is parked when it comes back, and not when it is asked for.** A request that rests on the old verdict could otherwise claim it again before the book has seen it unsent, and no review would follow. A parked follower is stopped for its `ref`, and `GO_ON` lifts that after twice the time of a try. That is the minute.
- **A cancellation prevails** if both have met one attempt, and nothing is withdrawn under a rollback's bar.
- **The new fact needs new commands.** An old command that made a fact when it is replayed would number the facts differently on a replica that had applied it before the upgrade.
- **A reopening changes no standing in the book.** A review that began just before it would have ended its mark, so that mark takes two reviews.

## Cost

Nothing for a plain payout. A `pay` that is taken back and does not fit now goes to a person, like any other unsent `pay`, where it was cancelled. A sound payout that has lain in its file beyond its age limit goes to a person too.
A file that is fetched before the review still leaves.

## What a second reading found

**The guess had only moved.** "What does not come back counts as having left" was applied at once, to a rival that was merely slow. With room for 30, a release of 10 that came back before one of 40 was cancelled for it, and then the 40 was cancelled too. Nothing was paid.
Now an unsent part waits, if it would fit once all rivals that are `at_bank` were back (`Standings.judge`). A decision behind it waits too, as `pending`, since `retry` for days would hold up an engine's list.

| Option | Why not |
| --- | --- |
| Wait a minute for the other | A gateway can be down for longer. |
| Wait until the rival is back or settled | Chosen. If the rival has left, the cancellation comes only with its bank's report, and the age limit may hand the payout to a person first. |

**A rival in doubt still counted as having left.** The fear was that a rollback casts doubt on rivals that were waiting for this one, so that each would wait for the other. That was a wrong guess.
A part in doubt counts before every unsent one, and is kept waiting only by earlier parts that are out of reach, so the first of them always gets a verdict. Meanwhile a sound release was cancelled for a doubt that proved unsent and was then cancelled too.
Now a part waits for a rival in doubt as for one at its bank, and so does a part that is in doubt itself. A doubt that lasts goes to a person, and the age limit lists the one that waits for it.
A rival whose receipt an engine holds is not waited for, since the engine may present it again. `TurnsTest.aReleaseIsNotCancelledForARivalInDoubt` has both endings.

**An acceptance from before the upgrade has no fact,** so its replacement stayed in its file. The ledger could announce those once, but 0.4.0 also left releases in files after an undo. So the log marks every follower that is at a bank for one review (`FollowersAtBanks`).
The book records that, since doing it at each change of leader would queue an urgent review behind all of them.

## Tests

`TakenBackTest` runs the three faults on real processes. `TurnsTest` and `FollowersInFilesTest` force the orders of events, and `FileBanksTest` has the ledger's side.
