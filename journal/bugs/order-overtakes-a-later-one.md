# An order that waited for its record undid a later one

**Found by** `FloodedRoutesTest`, which once ended with the log paused. That run left no trace, so the cause is inferred.

**How it showed.** In the log's rig, `shutdown/begin` and then `shutdown/end` left the log paused, and so did a `pause` with a slow record and then `resume`.
In the same way old limits replaced newer ones, and an `unfreeze` lifted a freeze that was ordered again after it.

**Cause.** Each order was carried out as soon as its own audit record was made, and `shutdown/end` has none.

**Fix.** A node gives those four orders in their order of arrival (`OrderQueue`). Equal ones in a row go as one, so a flood leaves no backlog. Limits get their versions in order of arrival.
A freeze takes no id that the node is lifting. A change of stores already names the version that it replaces.

**Not taken.** Ordering across nodes, which would need their clocks to agree. Two orders that are open at two nodes at once may still take effect either way round.

**Cost.** An order waits for the records of those before it, which takes up to 10 s for each lane while a leader is busy.

**Test.** The last four of `OrdersTest`.
