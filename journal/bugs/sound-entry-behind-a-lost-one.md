# One lost entry made its account's older entries cost a bond each

**Found by** independent testing of the board.

**How it showed.** An account had three sound entries and a fourth that was lost. With the watches down, demands for the third and the second each took a new bond, though the log held both.

**Cause.** An ordinal is reached only backwards along the links, from the newest entry or from every 16th. The link lay in the lost record, so up to 15 entries were cut off.

**Fix.** `CutChains` reads back through history from the loss, on the packer's thread, until it meets the account's entry before, and keeps that link in `index/`. It begins when the lost leaf is shown, or else when a demand meets the cut.
All searches share one pass, so that a lost stretch cannot crowd demands out of a store's queue. Only demands use these links.

**A second fault.** The first test with history in a store never ended its read. The cache of slots knows no position inside a lost entry, so the block was fetched again until the tries ran out. The fetched block now answers.

**Still open.** The search reads every window between the two entries, and a store's windows one at a time. A demand that comes before it ends, or begins it, can still be missed. A restart ends a search until the next demand.
A second stored link for every entry would close that, but changes the objects' format.

**Cost.** One pass over that history for each loss, and one more read for each inclusion demand.

**Test.** `BesideALostEntryTest`. Its `anEntryLongBeforeTheLostOneIsAnsweredAtOnce` is expected to fail.

What was left open here is ended by [the write-off](../writing-off-an-entry.md).
