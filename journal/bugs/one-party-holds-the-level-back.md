# One party could keep the board at an old level for ever

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** A board with one silent party stayed at level 1, or at level 2. At level 2, a leader that never proposed the rise did the same.

**Cause.** A rise needed the word of all seven, and of whoever led.

**Fix.** Once six have been ready for a day, the board rises without the seventh, whose node stops until it is upgraded. From level 2, nodes vote against a leader that leaves a due rise for a minute.

**Rejected.** Letting five raise it at once would stop two honest parties in the middle of every upgrade.

**What remains.** At level 1 the board runs Raft, where a liar can do anything, and that includes keeping the lead. No rule of a later release can bind it there.

**Cost.** The last party has a day to upgrade. Until it does, the board tolerates one fault fewer.

**Test.** `RaisingTest`, and `RaftBoardTest.aPartyThatNeverUpgradesKeepsTheFirstLevelForADayAndCanJoinLater`. A real node of an older release was not left behind in a test.
