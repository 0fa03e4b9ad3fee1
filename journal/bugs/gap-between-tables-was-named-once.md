# A gap between tables was named only once

**Found by** independent testing of tables and statements.

**How it showed.** Tables of days 0, 9 and 10 exited with 0, 3 and 0. Read newest first, two tables showed no gap at all.

**Cause.** Only gaps in balances and numbers were worked out from the memory. Skipped days were sought before the file in hand alone.

**Fix.** `AccountDays.skipped` gives them for every statement, in every run.

**Cost.** An account that was quiet for over four days has a gap to close, if its tables have no balances.

**Test.** `LastingFindingsTest.daysBetweenTablesAreAGapUntilTheyAreRead`
