# Cents under `amount` were paid a hundred times over

**Found by** reading the manual's limits (K9).

**How it showed.** A table with `12550` under `amount` paid 12,550.00, with exit 0.

**Cause.** The command judged only the file, and a right one can look the same.

**Fix, in part.** It compares a table of whole amounts with what the index shows of its accounts. [The options, and what remains](../a-table-is-judged-whole.md#the-unit).

**Test.** `TableDoubtsTest.wholeAmountsFarAboveWhatTheirAccountsHaveHadMayBeCents`.
