# A transfer to a stranger and the payee's return cancelled out

**Found by.** Independent testing of `reconcile`.

**How it showed.** A payment was also debited to a stranger, and the payee's own transfer came back. The worker had nothing, and later runs exited 0.

**Cause.** `Discrepancy` only added up the amounts.

**Fix.** While the ledger says that the worker has money, no credit ends the finding of a debit to another account. Counting only the stranger's credits was tried first. It failed because the memory keeps them just as it keeps a recall from the payee.

**Cost.** If the stranger gives the money back, a person has to close the finding.

**Test.** `LastingFindingsTest.moneyFromThePayeeUndoesNoTransferToAStranger` fails without the fix.
