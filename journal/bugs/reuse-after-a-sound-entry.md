# The reuse of a withheld ordinal kept the bond if the account had an earlier entry

**Found by** independent testing of the board, on real processes.

**How it showed.** An account's second entry was kept back, which cost a bond. Long into the next bond its ordinal was used again. The board refused both watches' filings, and `slash` found no offence.

**Cause.** A lost entry raises the mirror's count but leaves the link to the entry before. The watch cited that as the first use, and so never reached [the proof by a count](reuse-of-a-withheld-ordinal.md). That proof's test lost only an account's first entry. `slash` never built it.

**Fix.** A watch cites an earlier leaf only if its ordinal is as high. `slash` holds a statement's entry to an earlier statement's count under the same bond. A receipt alone is still left to the watches.

**Tests.** `LostEntryTest.aLostOrdinalThatIsGivenToANewEntryCostsTheNextBond` and `StatementTest.aCountInOneStatementAndItsOrdinalUsedAgainInAnotherConvict` fail without the fix.
