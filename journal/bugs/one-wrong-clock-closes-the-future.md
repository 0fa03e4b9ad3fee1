# One wrong clock closed periods that had not ended

**Found by** review, and then forced in a test.

**How it showed.** Two of a lane's three replicas started, one with its clock a year ahead. The book's time went a year ahead, and it never goes back. So every later row would have been dated next year, and this year's totals would have been empty and `closed`.

**Cause.** The lane's calendar gives the book a time that a majority have reached. The calendar that adds freezes wraps it, and did not pass that question on. The interface's default answered with the median, which of two clocks is the later.

**Fix.** `FreezeCalendar` passes it on.

A decision's own row was [mended later](fast-clock-dates-rows-ahead.md).

**Test.** `RecordsFeedTest.oneWrongClockClosesNoFuturePeriodWhileAReplicaIsDown`.
