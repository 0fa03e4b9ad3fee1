# An id that was misread in most code pages was paid again

**Found by** independent testing of the clients, on real processes, and by reading.

**How it showed.** `wk00-müller` was paid, and so were `wk00-m├╝ller` and `wk00-m眉ller`. Ten of twelve code pages did that. A misread id that was then put in capitals passed under all but Windows-1252.

**Cause.** `BareIds` knew five pages, and undid a change of case by a list of one page's letters.

**Fix.** It knows 19. Each letter may stand for the byte of either of its cases, and each reading that is UTF-8 counts, up to 16.

**A fix that failed.** `Â€` alone is UTF-8 for a control character, which hid the dash in `Â€“`. No id has one, so that is no reading.

The first version also tried every letter case under every page. That made tables with Russian ids four times slower, and failed `BankFileFuzzTest.aPayoutSheet` by its use of memory. `CodePage` now looks the bytes up in tables.

**Not chosen.** Refusing every id that is not ASCII would stop tables that 0.3.0 takes.

**What is left.** A misread id that is also recased may be missed if over four of its letters can be read in two ways, as in a long Russian word.

**Cost.** 14 more look-ups for each id that is not ASCII. It was not timed.

**Tests.** Six rows of `ResavedRowsTest.aPaidRowIsNotSentUnderAnotherSpelling` fail without the fix. `aMisreadIdIsNotSentInAnotherLetterCase` covers the case.
