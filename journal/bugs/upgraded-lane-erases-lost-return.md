# In any lane that 0.2.0 had run, a new leader turned a lost return into `paid`

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** As in [the first find](new-log-leader-erases-lost-return.md), though the lane had never had a return under 0.2.0.

**Cause.** Every book of format version 2 is compared with the ledger once on each replica, and that took in newer returns.

**Fix.** The same: a return that the book heard of after the upgrade is never compared. One from before it that the ledger lacks was undone or lost, and nothing shows which, so it reads `unknown` and [goes to a person](../finished-and-listed.md).

**Cost.** A person confirms each undo that was made under 0.2.0.

**Test.** `FeedTest.soItDoesInALaneThatHasReturnsOfTheLastRelease` and `anOldReturnThatTheLedgerLacksGoesToAPersonAndReadsUnknown`.
