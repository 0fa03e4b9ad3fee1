# A watch gave up sound entries while the log was down

**Found by** a tester, who ran `watch clear` while the log restarted.

**How it showed.** One entry of 300 was lost and settled, and no later statement of the lane was complete.

**Cause.** A round of failures counted as a loss, the leaf was asked for once, and the census never passed that window again.

**Fix.** [Only an answer counts](../silence-is-no-loss.md), and the watch asks again for each leaf that it lacks.

**Test.** `LostEntryTest.nothingIsGivenUpWhileTheLogIsDown` and `theCensusGoesOnAsFarAsTheLostLeavesHaveCome`; `WitnessedStatementTest.soundEntriesThatAWatchGaveUpAreCountedOnceTheirLeavesCome`.
