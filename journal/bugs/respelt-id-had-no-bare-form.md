# An id with several changes was still paid again

**Found by** independent testing of tables and statements.

**How it showed.** `wk-müller-1` was paid again after two saves in the wrong code page, and `*wk01-6` without its star. A sweep paid 62 of 246 respellings twice.

**Cause.** [The last fix](id-with-two-changes-paid-twice.md) added pairs of changes by hand. The guesses, the kept spellings and the check within a table each had their own idea of a twin.

**Fix.** All three now use `BareIds`, which undoes code pages until none is left, and then takes off case, dashes and marks. An id that cannot be guessed from its bare form is kept by the log.
A single form would not do, since `CAFÉ–7` is sound text and also looks misread. A first version missed misread text that was then put in capitals; that is undone for Windows-1252 only.

An irregular id that no table sent [is still not found](id-in-other-letter-case-paid-twice.md). Its lane follows from its exact hash, so each decision would have to write to a second lane, and old ones have no marks.

**Cost.** A row whose id has a mark other than one `#`, or is misread, waits for a watch to copy its spelling. That was not timed.

**Test.** `ResavedRowsTest.aTablesIdIsNotSentAgainAfterAnyThreeChanges`, `KeptSpellingsTest.aKeptIdIsFoundWithOtherMarksAndInAnotherCodePage`

What was left here ended when [irregular ids began to leave marks](../irregular-ids-leave-marks.md).
