# A closed stray debit hid an equal one that was advised later

**Found by** independent testing of tables and statements.

**How it showed.** After `--close DATE`, an equal debit in an advice three days later was missing from the next run.

**Cause.** An advice passed for any listed line within four days, on either side.

**Fix.** It passes for an earlier line only by the bank's reference, or for one of the day before once its own day is listed without it.

**Cost.** A late advice under a new reference must be closed too.

**Test.** `LastingFindingsTest.closingALineHidesNoEqualOneThatIsAdvisedLater`
