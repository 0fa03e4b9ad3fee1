# The watches gave up searching a false root

**Found by** independent testing of demands and evidence.

**How it showed.** In two ways. A convicted operator posted a new bond and went on sealing false counts, and the watches filed nothing. And after `watch clear` and a restart, nobody took up a search that was open.

**Cause.** Two stand-ins said whether a root was still owed a search: a flag that a conviction set and only a right root reset, and the stop that a person clears.

**Fix.** `CountProbe.isOwed` asks the board's status whether the window's own bond stands. A restart resumes every excluded window that a demand can still name. Nothing more is stored.

The proposal was to keep the number of the bond that the watch's own conviction took. That is lost by a restart, and misses a bond that another watch took. Each restart would then file demands that can only give a free conviction, naming a random account. The old code did just that.

A watch that is learning lost ordinals still searches under a forfeited bond, since it needs the counts.

**Tests.** `CheatTest.falseCountsUnderTheNextBondCostThatTooWithNoRightRootBetween`, `aSearchOutlastsClearingAndARestart` and `aRootThatHasCostItsBondIsNotSearchedAfterARestart`. The tests' board now forfeits bonds, so `LostEntryTest.theCountsAreStillAuditedAfterwards` posts a new one before it cheats.

**Cost.** A false root whose bond has gone for another offence is no longer searched. Its victim's statement still shows the uncounted entry, and `statement --demand` records that on the board.
