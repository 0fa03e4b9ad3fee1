# `slash` needed a server for a broken receipt, and stopped at one false statement

**Found by** reading, after the earlier fixes of `slash`.

**How it showed.** If a receipt's slot held another account's leaf and no server would prove it, `slash` found no offence, though `verify` said that the worker was cheated. One statement that did not verify kept every other file from the board.

**Cause.** A statement shows that an entry is absent, but not what is in its slot. And statements were verified while their cases were being built.

**Fix.** `slash` files a demand for such a receipt, which convicts by its answer or by silence. It verifies each statement first, and passes over a false one.

The same reading found two smaller faults, now mended. A watch paired outcomes with the slots that were asked for, though it leaves out a lost entry's. And `verify --report` named the founding parties.

**Cost.** `slash` reads a statement three times, and may wait for a demand's deadline.

**Tests.** `StatementTest.itIsDemandedIfItsSlotIsAnotherAccounts`, `SlashCommandTest`, `WitnessedStatementTest.outcomesBesideALostEntryKeepTheirOwnSlots` and `WorkerFilesTest.theReportNamesThePartiesWhoSitNow`.
