# A ZIP archive was called "not UTF-8 text"

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** `reconcile` said that of a zipped statement.

**Cause.** The reader did not know an archive's first bytes.

**Fix.** It names the archive, and says to unpack it.

**Test.** `ReconciliationTest.aTableThatCannotBeReadIsRefusedWithItsCause`.
