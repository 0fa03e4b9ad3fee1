# One bank's backlog delayed another bank's events

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** With 600,000 waiting for one bank, another's `paid` events took 30 to 77 s, and not 4.

**Cause.** The log's sweepers went round the whole lane, so the longest backlog set everyone's pace.

**Fix.** The book lists its pages by bank and stage, and each such group has errands of its own. See [One reconciler](../needing-a-person.md#one-reconciler).

**Test.** `FeedTest.oneBanksBacklogDelaysNoOtherBanksEvents`.
