# Two exports of one day hid a repeat, and unnamed accounts gave a false gap

**Found by.** Independent testing of the fixes to `reconcile`.

**How it showed.** A morning and an afternoon export each had a debit of one payment, and both exited 0. Tables of two accounts that named neither gave a `gap`.

**Cause.** Tables of one day were taken to overlap, and tables with no own account to be of one.

**Fix.** Two rows are a `possible_repeat` if their tables meet on that day, and either their text differs or each table lacks half of the other's payments. `Samples` keeps the 32 least hashes of each day for that.
A listing of the whole day decides. If the rows are equal, and one table holds the other's payments, the files are those of a fuller export, so nothing can tell.

Unnamed tables are of two accounts once the balances of one run on past the other. Until then the `gap` says that they may be. An unnamed table whose balances break off fills no gap in a named account.

**Cost.** Up to 128 bytes for each day of a statement, and 8 for each line.

**Test.** `StoriesTest.twoExportsOfOneDayMayEachHaveADebit`, `tablesOfTwoUnnamedAccountsHaveNoGap` and `anUnnamedTableWithOtherBalancesFillsNoGap` fail without the fix.
