# Listing new ledger replicas unpinned every watch

**Found by** independent testing of the steps for moving a shard.

**How it showed.** With five new replicas listed and not yet running, cancellations stayed in doubt, and a rollback paid 20 of 20 receipts twice.

**Cause.** `AgreedPins` wanted half of the listed replicas to confirm a watch. The shard turned the watches away, and went on granting.

**Fix.** Each replica now answers with its shard's voters, and only those are counted. A shard without a witness [grants nothing](old-ledger-unwitnessed.md).

**Cost.** None. The call has a new name, and gateways and the ledger upgrade together.

**Test.** `AgreedPinsTest.replicasThatAreListedAndDoNotVoteNeitherHoldUpNorOverrule`.
