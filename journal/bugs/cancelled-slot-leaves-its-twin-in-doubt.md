# After a rollback, the second receipt for a cancelled slot stayed in doubt for ever

**Found by** the simulator (`scripts/simulate 1 --grow`), once a change to the board had shifted its timing.

**How it showed.** An operator signed two receipts for one slot, and the sealed one was cancelled. After the shard resumed from an old disk, the other was `in_doubt`, and no person was asked about it.

**Cause.** Under the bar, `LedgerRule` withheld `CONFLICT` for any claim that had shrunk, since it cannot say which receipt was paid. A cancelled slot has paid neither.

**Fix.** A cancelled slot gives `CONFLICT` whether or not it has shrunk. So does a rejected one, where reading found the same mistake. Only the answer changes, and no state.

**Cost.** None.

**Test.** `LedgerRuleTest`, and seed 1 of `GrowthTest`.
