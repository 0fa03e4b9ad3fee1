# `reconcile` missed what the ledger learnt after the debit was read

**Found by** independent testing of `reconcile`. A debit was reconciled, and then a false return or a rejection was recorded. The wage was issued anew, and every run exited 0. So it did when a true return was undone.

**Cause.** Only a line in hand made a payment watched, and `Discrepancy` dropped an unconfirmed return unless there were two debits.

**Fix.** Each run already lists the payments that were sealed in its period and the 14 days before. Those with a return, a rejection or a credit are now judged again, and stay watched until they agree.
For older ones it follows the ledger's changes of returns, from a cursor in the memory. Rejections are not among those, so a debit is watched until the ledger has its end.
A second tester found that an earlier `--close` still hid such a change, so what is closed now includes what the ledger said.
Watching every returned payment for ever was proposed, which would cost each run two calls for each return of all the years.

**Cost.** A return that the bank reports before it books it gives `unconfirmed_return`, and exit 3, until its statement is read.

**Test.** Three in `LastingFindingsTest`, from `aReturnThatIsRecordedAfterItsDebitWasReadIsNamedUntilItIsBooked` on, failed without the fix.
