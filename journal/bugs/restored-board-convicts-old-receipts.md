# A restored board convicts the honest receipts that it forgot

**Open. Found** by a tester of [the first fix](restored-board-takes-every-bond.md), twice on real processes, with a control that passed. All seven board nodes were restored by the manual. The log then presented a payout that had been waiting, its own gateway filed `receipt_outside_window`, and the bond went. The wage stayed `not_sent`.
In a second script, two paid receipts took two bonds: one was demanded before `resume`, and the other after `bond post`.

**Cause.** A receipt names the block that reserved its window. The lane reserves the forgotten windows anew, under other blocks, so `BatchHeader.isWithin` fails for good. The first fix guards only new receipts, and its runs used no old one.

**No fix was tried.** The restored board could take the old reservations back from a certificate of the abandoned history, by its parties' agreement. That is a new rule of the board. Holding such payouts for a person would only stop the log from convicting itself.

**Test.** `RestoredBoardTest.anHonestReceiptOfAForgottenWindowConvictsNobody`, marked as expected to fail.
