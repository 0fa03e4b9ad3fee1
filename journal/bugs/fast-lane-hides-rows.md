# After a lane's clock ran fast, totals and `owed` were short

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One lane of two ran for some seconds with its clock two hours ahead. Once the clock was right again, `owed` had 9 of 20 rejected wages and totals had 16 of 32 paid. Both said that they were whole.

**Cause.** A book's time never goes back, since that is what closes a period. So the lane dated every row two hours ahead, and the index cut its answers before them.

**Fix.** A lane whose calendar is over 30 s ahead of the board's dates its rows by the board's. It goes by the most that any fresh block has shown, so an outage or a stale node holds no date back. Ages, stops and tokens still go by the lane's own clocks.
Rows that are dated ahead already cannot be moved without changing closed periods. So the index refuses a period whose end is followed, in some lane, by a row from the future.

Holding the date at the board's plus the slack was rejected: the lane would stay 30 s ahead, and each answer would lack its newest rows.

**Cost.** A lane that is under 30 s ahead still dates its rows that much late. If most of the board's clocks are slow, rows are dated early by as much, and periods close late. An index whose own clock is 35 s slow may refuse. Rows from before this release stay in the later period once its time has come.

**Tests.** `WrongClockTest.aLaneWhoseClocksAreAllFastDatesItsRowsByTheBoard`, and `AnswersTest.aPeriodThatMayLackRowsDatedInTheFutureIsRefused`.
