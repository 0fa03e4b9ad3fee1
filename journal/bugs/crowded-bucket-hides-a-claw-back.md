# A crowded bucket hid a claw-back, and the bond stood

**Found by** a tester who played the operator, on real processes.

**How it showed.** With 513 accounts in one bucket of the counts, the watches vouched and a claw-back was executed. The worker's statement had no entry. The same size made evidence that the board could not read, which held 256 places for ever. With 150,000 accounts, answers to 190 demands filled both watches' heaps.

**Cause.** Only the honest log kept to the size that verifiers read.

**Fix.** See [the decision](../vouching-for-what-can-be-verified.md). A crowd is a flaw, no proof is built from one, evidence is decoded before it is filed, and a statement goes on beyond its count.

**Cost.** A look-up in memory for each mirrored entry.

**Test.** `DirectedCheatsTest`, from `aFullBucketIsVouchedForAndOneMoreAccountInItCostsTheBond` on; `StarvedWatchTest.aCrowdedBucketConvicts`; `WitnessedStatementTest.anAccountWhoseCountNobodyCanProveHasEveryEntryListed`; and `--cheats --large`.
