# After a restore of `records`, the settlement of a freed transfer was filed in silence

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** A file bank said `AM04`, a person freed the transfer, `records` was restored, and the bank settled it after all. The payment read `not_sent`, there was no note, and the receipt left in a second file.

**Cause.** `OutcomeCheck` held a settlement only against `rejected` and `cancelled`.

**Fix.** It also counts against `not_sent`. If the payment is under way, the gateway asks the ledger whether that is still this attempt. Either way the receipt is spent, and a person gets a note.

**Still open.** If the successor is already paid, the ledger has shrunk the claim to its fate and bank, and the directory has lost the successor. That looks exactly like a settlement that a sweep has just recorded, so there is no note. Telling them apart would take the attempt of every paid claim, kept for ever. `reconcile` finds the two debits.

**Cost.** A ledger round for each batch of settlements that the ledger has not had yet. After a rollback of the ledger, the settlement of a forgotten payment leaves a needless note.

**Test.** `LeavingTest.soIsTheSettlementOfATransferThatWasFreed`. `andOfOneThatHasBeenPaidAgainSince` is expected to fail.
