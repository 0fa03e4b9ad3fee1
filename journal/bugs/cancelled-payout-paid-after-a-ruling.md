# After a rollback, a ruling freed a payout that had been shown as cancelled

**Found by** the simulator: seed 920035 of `--site`, and seed 930037 of `--freezes`.

**How it showed.** The ledger took a cancellation, and the feed or a worker's statement said `cancelled`. The shard was rolled back. The engine had no record of an answer, so the person ruled `not_executed`, and the payout was paid.

**Cause.** The gateway took a ruling on a forgotten slot on the person's word alone, though the log's book still had the ending. In the second seed the book lacked it too: a cancellation by id reached the book only as the ledger's fact, or if it ended in doubt, and the rollback came first.

**Fix.** The gateway asks a current node of the lane for the slot's logged outcome. What that has as cancelled or rejected is closed as rejected. A ruling of unpaid on what it has as executed is declined.
The log now notes a cancellation by id before it tells the ledger. If the ledger has just failed to say how the payout stands, it notes it before it answers `cancelled`, so that `retry` still leaves nothing done.

**Wrong guess.** The first reading blamed the simulator's steward for not heeding the feed. The steward is unchanged.

**Later fixes** have [every cancellation of the log's noted first](cancellation-reaches-the-ledger-first.md), and [end a lost one as cancelled](lost-cancellation-ends-rejected.md).

**Cost.** `not_executed` after a rollback needs the log, unless the person overrules. A cancellation by id takes one more command in its lane, and is `in_doubt` where a gateway said `retry`.

**Tests.** `RulingsTest.aCancellationThatOnlyTheFeedShowedOutlastsARulingOfNotExecuted` and `LoggedOutcomeTest` fail without their parts of the fix. `RecordedTest` has each pair of ruling and outcome.
