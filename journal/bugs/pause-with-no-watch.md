# `pause` said that the log could stop while nothing else could answer demands

**Found by** a review of the places where only a note protects the user.

**How it showed.** With every watch down, `pause` exited 0. A demand that came while the log was then off would cost the bond.

**Fix.** It exits 3 unless, for each lane, a watch in the trust file holds every sealed window. The log stays paused either way.

A watch can stop afterwards, so [the last log node checks again](log-stops-with-no-watch-left.md).

**Test.** `LocalClusterTest.aPauseSaysThatTheLogMayStopOnlyWhileAWatchCanAnswerDemands`.
