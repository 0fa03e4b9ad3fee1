# An operator that had lost a bond could starve the watches under the next

**Found by** independent testing of the fix for starved watches.

**How it showed.** The log kept back entries of a forfeited bond, and sealed one false count under the next. The watches were still learning the lost ordinals when that seal grew too old to name. A backlog of over 4 hours did the same, and so did a false count that had been paid for and was left in place.

**Cause.** A watch needed every earlier entry to work out a root, and no complaint reaches those.

**Fix.** A complaint may ask for the counts under its first seal, and the watch audits forward from them beside its mirror. [The design](../pace-of-the-audit.md#where-no-complaint-reaches) has the options.
A first version waited for the verdict on every suspect leaf. By reading, a reuse of a lost ordinal in each window would then have held it to one window a deadline, for nothing.

**Cost.** A flag in level 5's complaints, and one more board call. Each board account can make the parties store one copy of the counts, which counts towards the four full disks that stop a lane. A new watch that takes over 10 minutes to catch up has the counts and up to 4 hours of entries delivered. Its second audit shares the lane's loop, and takes up to 200 MB of heap. None of this was timed on a large lane.

**Tests.** `CheatTest.aFalseCountBehindManyEntriesThatHaveCostABondCostsTheNext` and `aFalseCountThatHasCostOneBondScreensNoneUnderTheNext`, `StarvedWatchTest`, `ComplaintRulesTest` and `DeliveryTest`. On real processes, with 21,600 accounts and a deadline of 12 s, two watches were held up at damaged entries. An honest log kept its next bond through their restart, and lost it 1 s after a false count.
