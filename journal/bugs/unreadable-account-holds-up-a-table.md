# One unreadable account holds up a whole table

**Open.** Found by independent testing of [the search among an account's entries](json-id-paid-again-in-capitals.md), which caused it.

**How it shows.** A table has 100 new ULIDs, and one row's account has an old entry that is damaged everywhere, or only in stores that are down. After a minute no row is paid, and each gets `retry` with words that name no account.
Nothing is lost. The table is paid once the entry is mended or given up, or the stores are back. Rows that are sent as JSON lines do not wait.

**Cause.** `RecentSpellings` answers for all the rows of a question or for none, and a table sends nothing after a look-up has failed.

**Fix.** None has been built. The answer should list the rows that it could not check, and the table should hold back only those, and later rows with the same id. The search was kept, since the bug that it ends pays twice.

**Test.** `ResavedRowsTest.aRowWhoseAccountCannotBeReadHoldsUpNoOther`, expected to fail.

What was left here ended when [irregular ids began to leave marks](../irregular-ids-leave-marks.md).
