# `pause` counted on a watch whose counts were not the newest seal's

**Found by** independent testing of demands and evidence, by reading.

**How it showed.** With a false counts root in the newest seal, `pause` said that a watch could answer demands. No watch can prove a count under that root.

**Cause.** It asked only whether the watch held every entry.

**Fix.** A watch reports `counts_differ`, and `pause` does not count one that does. It still pauses and seals, and exits 3.

**Cost.** One field in `/v1/audit`.

**Tests.** `WatchCoverTest.aWatchWhoseCountsAreNotTheNewestSealsCanAnswerNoCountDemand` fails without the fix. `CheatTest.aFalseCountThatHasCostOneBondScreensNoneUnderTheNext` checks the report.
