# A return or reversal through the bank's own account stopped nothing

**Found by** independent testing of `reconcile`. A coded return with no reference named the bank's suspense account, and `--settle` ruled the payment paid. Beside such a reversal, `--record` recorded the return that it took back.

**Cause.** `Strays` compared a line only with the payments to its account. It allowed for the bank's own account only on a plain credit whose text spoke of a return.

**Fix.** A return or reversal with any account puts in doubt each payment that is at least as large, and those of a file that it names. A debit whose text speaks of one counts as having no account.

**Cost.** Another worker's return with no reference now sends those payments to a person too. A larger sum that names another account and no file still stops nothing, so that one such line does not stop every payment.

**Test.** `StoriesTest.aReturnFromTheBanksOwnAccountStopsARuling` and `aReversalToTheBanksOwnAccountStopsAReturn`. Eight rows failed without the fix.
