# After a write-off, no watch could refill an object

**Found by** a tester, on real processes.

**How it showed.** An object that was packed long after a write-off went bad on every replica. Both watches had its entries, and the log answered `retry` for good.

**Cause.** An object was mended only from a copy with the same hash. A watch that has gone past a loss has other positions and links, and so other objects.

**Fix.** The replica makes each bad block again from a watch's entries, with links of its own, and checks it against its digest. See [lost objects](../lost-objects.md).

**Tests.** `LostObjectTest.aWatchRefillsTheObjectWhateverItsLinks`.
