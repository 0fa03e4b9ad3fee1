# With its counts lost after a lost entry, a lane answered `retry` for good

**Found by** independent testing of the operator's tools, once, and by reading.

**How it showed.** An entry was lost for good, and later every replica lost its counts. Decisions for that entry's account got `retry`. With over about 65,000 entries, so did other accounts'.

**Cause.** A watch that has gone past a lost entry lends true counts, whose [links fall short](no-refill-after-a-lost-entry.md). A false link began a recount, but the next loan made the map look whole, which ended the recount after one step.
And a recount lacks the count of an account whose newest entry is lost, so no source had both that count and its link.

**Fix.** The map remembers which links have failed [their sum](lost-counts-wait-for-a-store.md), and the recount goes on until they pass. `Relinking` then gives every borrowed bucket the recount's links.
For a lost newest entry it tries each lost position, and takes the only one that gives the sum. For two under one sum it does the same with pairs.

**Cost.** One pass over the map after the recount, and one short hash for each lost byte and such account.

**Still open.** One sum covers a 32,768th of the accounts, and has 32 bits. With 64 KB of entries lost, one false pair is expected to fit too, and then none is taken. For three accounts no search is made, since false triples fit at 2 KB. The other accounts under that sum wait too.
A made-up link would do only if every replica took the same, which needs a replicated command.

**Tests.** `CountsRepairTest.oneRecountPutsRightAllTheLinksOfAWatchThatHasGonePastALostEntry` and the next two. `threeNeighboursWhoseNewestEntriesAreLostGetTheirCounts` is expected to fail.

What was left open here is ended by [the write-off](../writing-off-an-entry.md).
