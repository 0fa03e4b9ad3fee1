# A false count for an idle account halted the watches

**Found by** independent testing of demands and evidence.

**How it showed.** The victim's last entry lay only in the watches' object stores. Each watch halted with `NotFetched` as its search reached the false count, and again after a restart. The bond stood.

**Cause.** `CountProbe.accuse` read that entry in a step that could not wait for a fetch.

**Fix.** The read, and only the read, runs under `Steps.fetching`. That would have tried for ever for an entry that was given up, so it now takes what to do then: the search rests and tries another count, and a suspect's case is closed.

**Other reads on the audit's path,** by reading. Suspects and spent receipts already fetch. Appending leaves an old link to its caller, and the choice of a first tag does without the entry. `MisnumberedIndex.complete` cannot fetch, but reads only at the first start on a mirror of 0.2.0 or earlier, which has no objects yet.

**Test.** `ColdMirrorTest.aFalseCountOfAnIdleAccountConvictsOnceItsLastEntryIsFetched`.

**Cost.** While its stores are down, a watch's search waits for that one entry.
