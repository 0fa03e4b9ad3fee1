# Silent stores kept an emptied replica out of its quorum

**Found by** independent testing of [the fix that caused it](emptied-replica-counted-without-its-objects.md). No release had it.

**How it showed.** Both stores took connections and answered nothing. After 30 s an emptied replica had 6 of 48 objects, though its peers had all.

**Cause.** Each object waited for the stores' time-outs twice: to learn whether they held it, and to read it from them.

**Fix.** A store whose last read got no answer is not asked whether it holds an object, and comes last in a download. The upkeep goes on trying it.

**Test.** `UpkeepTest.gatheringWaitsForSilentStoresOnceAndNotForEachObject`.

**Cost.** After one failed read, a replica may fetch from a peer what a store holds too.
