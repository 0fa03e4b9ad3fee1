# A cursor beyond the end read as nothing new

**Found by** independent testing of a month's work. With one wrong digit in its cursor, `audit-events` or `export` exited 0 with nothing, and gave the same cursor back.

**Cause.** Both cursors are times, and neither was compared with the present.

**Fix.** An export refuses a cursor that is later than the log's time. The audit feed refuses a place in the future, unless its lane or shard has an order that late, as after a fast clock.
A wrong cursor in the past cannot be told from a right one, but hides nothing that comes later.

**Cost.** The cursor of an export that starts in the future is refused until that time comes.

**Test.** `AnswersTest.aLaterExportGoesOnFromTheCursorOfAnOpenPeriod`, and `CallersTest.theFeedHasEachActOnceThroughARestartAndGoesOnFromItsCursor`.
