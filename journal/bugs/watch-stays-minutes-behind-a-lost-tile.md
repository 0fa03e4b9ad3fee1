# Watches stayed minutes behind one lost tile

**Found by** independent testing of the operator's tools, in two runs on real processes.

**How it showed.** The watches had given up a tile's 32 entries, and were still behind 8 minutes later, with nothing in their logs. Payments stop once the audit is 10 minutes behind.

**Cause.** A mirror must learn whose counts hold the lost ordinals. Its search followed one difference between the maps, at about ten demands in turn. It then waited for the next seal, and began again from the root.

**Fix.** `LossSweep` starts from the search's first answer, and follows every subtree that differs, with up to 64 demands open. It only learns ordinals, under the same budget of one for each lost slot. Accusing is still left to the search. The watch logs its start.

| From `watch clear` to the vouch, for 32 accounts | Before | After |
| --- | --- | --- |
| On the tests' paper board, with a window a second | 136 s | 27 s |
| Of those, after the entries were given up | 118 s | 9 s |

On real processes, two watches passed a lost tile 25 s after `watch clear`, and 155 s after it beside other load, at a load average of over 400. Each is one run.

**Cost.** No more demands than before, but they come in bursts. The time still grows with the loss, by about ten rounds for each 64 entries.

**Test.** `LostEntryTest.aLostTileIsPassedWithoutASearchForEachEntry`.
