# Money vanished between two statements, and `reconcile` exited 0

**Found by** independent testing with statements as real banks write them.

**How it showed.** One file held a statement that closed at 1,500.00 and a later one that opened at 1,000.00.

**Cause.** Balances were added up within each statement, and never compared between two.

**Fix.** `CoveredDays` joins each statement to the account's last one, in the file or in [memory](../statement-memory.md). Another balance, or a skipped number, is the finding `gap`.

**Test.** `StatementMemoryTest.eachStatementOfAFileMustOpenWhereTheLastClosed`, `nothingIsMissingAcrossAGapUntilThatStatementIsRead`.
