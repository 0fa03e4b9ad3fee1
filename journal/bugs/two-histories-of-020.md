# A replica can join its group with another history, if release 0.2.0 wrote both

**Partly fixed.** Found by reading the fix for [two histories](backup-from-before-rollback-pays-twice.md), and shown in tests only.

**How it shows.** A group was rolled back under 0.2.0, and used its terms and indexes a second time. A disk of the lost history is put in later. If the terms agree where its log ends, it joins with its other contents.

**Cause.** Those entries carry no era's name.

**Fixed: it pays nothing twice in a shard that resumed.** The witnesses were meant to be the guard, and were not. Such a replica shares its group's later eras, so `History.covers` took the watches' marks for its own, although they were of a later generation. It now refuses those. As leader it grants nothing, and says that it was rolled back. Start that node empty. Resuming is safe too.

**Open.** The replica still joins, in a lane or a shard, and a shard that was rolled back unnoticed has no later generation. The logs of 0.2.0 hold nothing to compare but their contents, which are trimmed. What is left is to have every replica copy its leader's state at the upgrade. That would not fit in the pause, and would spread the wrong history if its holder led. It was not tried.

**Cost.** None.

**Test.** `HistoryTest`. `TwoHistoriesTest.norDoesOneIfNeitherHistoryHasNames` is expected to fail.
