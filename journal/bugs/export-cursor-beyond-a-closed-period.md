# An export with an end took a cursor from the future

**Found by** independent testing of the core, on real processes.

**How it showed.** With `--to`, a mistyped cursor gave no rows and the same cursor, so a nightly chain stayed empty.

**Cause.** The cursor was checked only while the period was open.

**Fix.** Any cursor beyond the period is compared with how far the lanes have come. Refusing all that lie beyond `--to` would have been simpler, but a later export may really have given one.

**Cost.** Such a request needs every lane to have reached the cursor.

**Test.** `AnswersTest.aLaterExportGoesOnFromTheCursorOfAnOpenPeriod`.
