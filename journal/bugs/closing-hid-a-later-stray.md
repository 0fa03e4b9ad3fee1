# Closing a day hid an equal debit on another statement

**Found by.** Independent testing of `reconcile`.

**How it showed.** After `--close DAY`, an equal stray debit on another account, or on that day's next statement, was named only once.

**Cause.** Equal lines of one day counted as one booking, even on statements that can share none.

**Fix.** Lines of statements that are apart count as separate bookings.

**Cost.** None.

**Test.** `LastingFindingsTest.closingALineHidesNoEqualOneOnAnotherStatement` fails without the fix.
