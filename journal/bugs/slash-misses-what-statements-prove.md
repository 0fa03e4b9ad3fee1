# `slash` said that true evidence proved no offence

**Found by** independent testing of demands and evidence.

**How it showed.** In three ways. A false count in one statement and the hidden entry in another proved nothing. Nor did the page's saved evidence of a contradicted receipt, which `verify` called cheating. A malformed first entry ended `slash` and `statement --demand` in a `NullPointerException`.

**Cause.** `CaseBuilder` read each statement once, and kept an entry only if that file or an earlier receipt made it matter. It never read a statement's verdict, and took a malformed leaf for a reused ordinal.

**Fix.** Saved statements are read twice. The first reading gathers the counts, the broken receipts and each entry's ordinal. The second keeps the first entry above each count, and entries that are out of order across files. It compares each receipt with the sealed leaf in the file, so no server is needed for that. A malformed leaf is filed as one. `Judge.exceeds` says for both the board and `slash` whether a count is too low, so two counts can convict too.

**Tests.** `StatementTest.aFalseCountInOneStatementAndItsEntryInAnotherConvictInEitherOrder` and `aReceiptThatASavedStatementCallsBrokenIsTakenToTheBoard`; `WitnessedStatementTest.eachMalformedLeafOfAStatementConvictsThoughOneIsItsFirst`.

**Cost.** `slash` verifies each statement twice, and holds two numbers for each entry in memory.
