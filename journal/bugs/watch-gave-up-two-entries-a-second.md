# A watch passed two lost entries a second

**Found by** a tester, after a write-off of 300 entries.

**How it showed.** The watches vouched for nothing for 152 s.

**Cause.** Each entry took a round of failures, and the longest pause.

**Fix.** The log [lists what it lacks](../silence-is-no-loss.md), and the watch passes a run at a time.

**Test.** `LostEntryTest.anyRunsOfLostEntriesArePassedInSecondsAndNoOtherIsGivenUp`.
