# One reversal of several payments stopped no ruling

**Found by** independent testing of `reconcile`. Debits of 125.50 and 80.00 came back as one credit of 205.50 from the bank's own account. `--settle` ruled both paid. In the mirror case, `--record` recorded two returns that one debit had reversed.

**Cause.** `Strays` let such a line doubt only payments that were at least as large. Two test rows even required the write.

**Fix.** It doubts every payment that can have been booked by its day. Those two rows now require that nothing is written.
Exempting lines from a payee's account was proposed. The memory keeps only the end of a stray's account, so it cannot tell.

**Cost.** After any return with no reference, earlier payments in doubt are left to a person.

**Test.** `StoriesTest.nothingIsSettledBesideOneReversalOfSeveralPayments`, and the first row of `noReturnIsRecordedThatALaterDebitMayHaveUndone`, failed without the fix.
