# After a restore of `records`, the settlement of a freed transfer was filed in silence

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** A file bank said `AM04`, a person freed the transfer, `records` was restored, and the bank settled it after all. The payment read `not_sent`, there was no note, and the receipt left in a second file.

**Cause.** `OutcomeCheck` held a settlement only against `rejected` and `cancelled`.

**Fix.** It also counts against `not_sent`. If the payment is under way, the gateway asks the ledger whether that is still this attempt. Either way the receipt is spent, and a person gets a note.

That missed a successor that was already paid, since the ledger shrinks a paid claim to its fate and bank. Keeping the attempt of every paid claim was too dear. So the ledger keeps the opposite, which is rare: each attempt that was freed after it had left in a file. The gateway asks that about every settlement.

What release 0.2.0 freed has no such record, and none can be made. So for a transfer that it drafted, the gateway marks in `records` that it has told the ledger of the settlement. A settlement of a paid slot without that mark gets a note.

**Cost.** A ledger round for each batch of settlements, and a small record in the ledger, for ever, for each transfer that a person frees after it has left. A restore can give a needless note for a transfer of 0.2.0. After a rollback of the ledger, the settlement of a forgotten payment leaves a needless note.

**Test.** `LeavingTest.soIsTheSettlementOfATransferThatWasFreed` and `andOfOneThatHasBeenPaidAgainSince`; `FileBanksTest.whatWasFreedAfterItLeftIsKnownOnceItsSuccessorIsPaidAndChecked`.
For what 0.2.0 freed, `LeavingTest.aSettlementOfWhatRelease020SentIsNotedUnlessTheLedgerHeardOfItFromHere`.
