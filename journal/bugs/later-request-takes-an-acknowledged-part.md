# A later request took the part of a row that was acknowledged

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** A hold and its release came in one list, and a claw-back of the hold in the next. The claw-back was executed and the release cancelled.

**Cause.** A part is kept with the decision that is named, so a row got none until that was logged. Only holds on payments, and their releases, were reserved before the list was answered.

**Fix.** Every row that names another of its list is.

**What is left.** A row that comes in an earlier request than the one that it names has no part until that is executed, so a later rival can go first. Nothing is taken twice, and the loser is cancelled or refused.
Reserving in each round of the leader would only shorten that time, and no round sees an open batch. A whole fix keeps the waiting ids under the absent id. That needs a new kind of record, which must follow its id into added lanes and has no body key to encrypt it. It was not built.

**Cost.** A list with such rows takes another look-up and reservation before its answer, for up to 4 s.

**Tests.** `TurnsTest.aLaterRequestDoesNotTakeThePartOfAReleaseThatCameWithItsHold` fails without the fix. `aHoldThatCameBeforeItsPaymentKeepsItsTurn` shows what is left.

That is now fixed: [a payout keeps its turn](../turns-of-early-payouts.md).
