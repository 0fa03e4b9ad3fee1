# A count that was far too high kept `statement` running

**Found by** a tester's reading, and then shown in a rig.

**How it showed.** With a count of 10^12 and a log that gives empty pages, the command asked for every page.

**Cause.** No census disputes a count that is too high, and the search by ordinal ended only at the count.

**Fix.** It ends 16,384 ordinals after the last entry, and the rest is missing. The page already ended at an empty page.

**Test.** `WitnessedStatementTest.aCountThatIsFarTooHighIsNotPagedThrough`.
