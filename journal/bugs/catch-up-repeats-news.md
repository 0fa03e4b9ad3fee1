# A catch-up entered again the news that its backup already had

**Found by** reading, during the fix for [a pause's lost answers](restore-loses-a-pause.md), and by independent testing of the operator's tools, which saw one order twice in the audit feed.

**Cause.** A catch-up starts at the beginning of the backup's open window, which in a pause is the whole pause. The book knows a repeat by its index in the lane's log, and a replayed command has a new one.
The replay also put a piece's decisions before all its news, though a decision's date depends on the news before it.

**Fix.** The leader reads its own journal of that window first, and passes over each command that it finds there. It replays the rest in the journal's order.

**Cost.** One empty command for each try at catching up, and more commands for each piece.

**Test.** `RestoredLaneTest.aLaneThatHasCaughtUpAnswersAsTheLostOneDid` takes the backup before each of twenty steps, and compares both feeds, the index's page, tokens, limits and look-ups.
