# A row that failed after its debit's day was passed over

**Found by** independent testing of the clients, on real processes.

**How it showed.** One export had a payment as booked, and the next as failed, under the day of the failure. That exited 0.

**Cause.** Only a failed row with no date was questioned, and only one with the debit's date replaced it.

**Fix.** The memory keeps the day of each failure that bears a whole reference. `StandingFindings` calls the payment `unchecked` while that is after its debits, unless the ledger has the return.

**A fix that failed.** At first only the row was named, in its own run, and only against an earlier statement. The same tester showed that one table, the other order and the next run all passed.

**Cost.** A repeat that the bank refused on a later day is questioned too.

**Test.** `LastingFindingsTest.aFailureAfterADebitIsNamed` fails without the fix.
