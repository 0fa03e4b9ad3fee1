# A first try paid what had been cancelled

**Found by** reading which paths ask `PayoutRules.isBarred`, and by independent testing of the brakes on real processes.

**How it showed.** While the ledger was down, a batch's cancellation got 200, and 20 ids got `in_doubt`. Both promise that the log sends nothing more. The ledger came back, and all 70 were paid.
A decision from `/v1/decisions` whose cancellation was `in_doubt` was also paid, if it was then sent as a payout.

**Cause.** A try goes on for 25 s, on any node, and only the ledger can stop it. A cancellation by id parked nothing, and a batch's was confirmed after 3 s even if its parking had failed.
The first try of a decision that was already logged did not ask whether it was barred.

**Fix.** Neither answer is given until the ledger has parked the slots. Otherwise it is 503 `unknown`, and the log still goes on cancelling. `Asks` asks `isBarred` before a logged decision's first try.

A new payout's first try still does not read the book. The command that makes its entry also gives the verdict, and its age bounds the try.
Asking before each presentation would be no fix: the node may be of another lane, or stand still after it has asked.

**Cost.** While the ledger is down, such cancellations get 503. So does that of a batch that cannot be parked within 3 s.

**Tests.** In `CancelledDoubtsTest`, `aFirstTryThatIsUnderWayPaysNothingOnceItsCancellationIsAnswered`, `aCancellationThatCanStopNoTryIsNotConfirmed` and `aDecisionThatIsBeingCancelledGetsNoFirstTryAsAPayout` fail without the fix.
