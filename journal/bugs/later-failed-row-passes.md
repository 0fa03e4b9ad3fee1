# A row that failed after its debit's day was passed over

**Found by** independent testing of the clients, on real processes.

**How it showed.** One export had a payment as booked, and the next as failed, under the day of the failure. That exited 0.

**Cause.** Only a failed row with no date was questioned, and only one with the debit's date replaced it.

**Fix.** It is `unchecked`, unless the ledger has the return. Like the row with no date, it is named only in its own run, and only if it has the whole reference.

**Cost.** A repeat that the bank refused on a later day is questioned too.

**Test.** `LastingFindingsTest.aFailureAfterADebitIsNamed` fails without the fix.
