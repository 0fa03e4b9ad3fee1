# An id whose letters were saved in another code page was paid twice

**Found by** independent testing on real processes. The changed ids were written by hand, from what Windows and Mac are known to do. No spreadsheet was run.

**How it showed.** `wk-łukasz` was paid again as `wk-lukasz`, and `wk-müller` as `wk-m√ºller`.

**Cause.** The rule for ids took it that a letter which cannot be saved becomes `?`. Windows puts the nearest letter in its place if it has one, which leaves no trace. And only Windows-1252 was tried as the misreading of UTF-8.

**Fix.** A table brings no new id with a Latin letter or a dash that Windows-1252 lacks. The look-up of twins tries five code pages. `ü` is still taken, though a system with a Cyrillic code page may save it as `u`.

**Test.** `TableIdCheckTest.anIdThatASpreadsheetWouldChangeOrHasMadePassesOnlyIfItIsLogged`, `ResavedRowsTest.aPaidRowIsNotSentUnderAnotherSpelling`.

What was left here ended when [irregular ids began to leave marks](../irregular-ids-leave-marks.md).
