# A restore lost what was acknowledged in a pause

**Found by** independent testing of the operator's tools. Ten decisions were sent as payouts in a pause, and the lane was restored and caught up. None was paid or listed.
An order from a pause also left the audit feed, a closed period changed, and a cursor skipped events. A backup from inside a pause undid a revocation.

**Cause.** A piece of the journal ended only with a window, a bar, new terms or a tenure, so in a pause the book's changes never reached a watch. And only bars, reservations,
limits and batches took a tenure, so the board could not tell that anything else was missing. Each feature had to remember both.

**Fix.** The lane's machine notes every change to the book or the terms that is made at rest. An answer that tells of one waits in `Lane.whenLasting` until the board has a later tenure, which also ends the piece.
That covers payouts, orders, tokens, both feeds and the index's pages. A freeze, a cancellation and a pause ask for the tenure and do not wait.

Two simpler designs were dropped by reasoning:

- A tenure after every change would let a stray copy of the lane take the tenure from the real one, merely by hearing of an outcome. So only a waiting answer, or new settings, ask for one.
- A lane that is lost after the board has a tenure, and before a watch has it, can never catch up. With frequent tenures that would be the usual case.
  So the lane offers the piece first, and bids once a watch has it.

The first fix bid after 1 s in any case. Independent testing showed that one read of the totals, with the watches stopped, then spoilt every backup. Now only bars and settings go ahead without a copy.

**Cost.** In a pause, an answer that follows a change waits for a watch's next look and a block or two. If a paused lane cannot reach the board, or any watch that keeps its journal, those answers are 503 or `unknown`, though a revocation takes effect.
A copy of a paused lane that is asked for new events can take the tenure. The lane's marker has one more number.

Two kinds of answer [were left out at first](answers-at-rest-skip-their-tenure.md).

**Test.** `RestoredLaneTest`. On real processes, the ten payouts are now paid, and the order, the period and the cursor stay.
The script for the order needed a second caller, since a sender can no longer resume its own payout.
