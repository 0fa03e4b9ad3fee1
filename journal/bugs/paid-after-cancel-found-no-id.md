# A payout was paid after a cancellation had found no such id

**Found by** a code audit of 0.2.0.

**How it showed.** A look-up said 404, and a cancellation "No decision has this id". Then a paused follower woke, and the payout was paid.

**Cause.** The request lay in that follower's socket. That an id is absent was a fact about one moment.

**Fix.** Cancelling an absent id bars it for good, and answers `barred`. See [A refusal rests on the lane's log](../refusals.md#bars).

**Test.** `BarredIdsTest.aPayoutThatArrivesAfterItsCancellationIsNotPaid`.
