# Undecided sums, charges and credits were forgotten

**Found by.** Independent testing of `reconcile`.

**How it showed.** A file's second debit, as one sum, gave `batch` once, and later runs exited 0. So did a `possible_fee`, and a credit that was `unchecked`.

**Cause.** Lines with no payment were kept only if they were sure mismatches.

**Fix.** Undecided ones are kept too. A sum ends when its details are read, or a statement lists its day one by one. Details explain only one debit of a sum.

**Cost.** Runs exit 3 until such a line is explained or closed.

**Test.** `LastingFindingsTest.aLineThatIsUndecidedStaysUntilItIsExplained` fails without the fix.
