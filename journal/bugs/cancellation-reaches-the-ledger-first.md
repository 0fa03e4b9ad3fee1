# A cancellation could reach the ledger before the book, and be rolled back

**Found by** reading, after the [first fix](cancelled-payout-paid-after-a-ruling.md), and then shown in the log's rig.

**How it showed.** The book lacked a cancellation that the ledger might have, so a ruling of `not_executed` would have freed the payout.

**Cause.** Three paths skipped the note: a silent ledger, a lane that took no note within a second, and every cancellation that the log makes by itself for a `ref`.

**Fix.** `Cancellations.note` comes first on all of them, and nothing is sent if it fails. `retry` must leave nothing done, so when the ledger is silent the log first asks whether any gateway answers.

**What is left.** A cancellation that goes straight to a gateway reaches the log only as a fact, up to a few seconds later. The gateway could tell the log first, but would then have to refuse cancellations while the log is down. That gives the operator a veto on them, so it was not built. The manual has the person rule `rejected` on any that was sent.

**Cost.** A lane that takes no notes, as while it catches up, answers a cancellation by id with 503. A silent ledger costs one more call.

**Tests.** Three of `LoggedOutcomeTest` fail without the fix. Its `soDoesOneThatWentStraightToAGateway` shows what is left.

**Since then.** The rest is fixed: [the witnesses keep the orders](../witnesses-keep-the-orders.md).
