# A gateway's own file, booked as one sum, was called unbacked

**Found by** independent testing with statements as real banks write them.

**How it showed.** The entry was `unbacked`, and each payment in the file was `missing`.

**Cause.** An entry with no details has no payment's reference.

**Fix.** It is the finding `batch`, and its statement covers no day, so its payments stay `awaited`. Once a camt.054 has listed transfers of that file and day that make up the sum, the entry passes. The ledger does not know a payment's file. Matching by count and sum was rejected, since that compares no account, and a file that was altered on its way would pass.

**Test.** `StatementMemoryTest.aFileBookedAsOneSumAccusesNobodyAndMatchesOnceItsDetailsAreRead`.
