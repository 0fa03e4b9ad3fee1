# A stray line with no date was named only once

**Found by** independent testing of tables and statements.

**How it showed.** A debit with no reference and no date gave exit 1, and the next run 0.

**Cause.** `UnexplainedLines` dropped a line with no day.

**Fix.** It is kept under its statement's last day. A table with no dates at all is still not remembered.

**Cost.** None.

**Test.** `LastingFindingsTest.aStrayLineWithNoDateLasts`
