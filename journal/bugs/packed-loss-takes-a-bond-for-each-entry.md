# Entries that were lost in an object could not be written off

**Found by** a tester, on real processes.

**How it showed.** One page of an object went bad on every replica before a watch had it. `write-off` said "No entry is lost", and each of 128 workers could then take a bond. With `--from-window` it never ended.

**Cause.** The survey began after the last packed window, and took a block that nobody gave for one that was still coming. The record had no line for such a block.

**Fix.** [Lost objects](../lost-objects.md).

**Tests.** `LostObjectTest` and `RealLossTest`.
