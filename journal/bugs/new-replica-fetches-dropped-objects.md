# A new replica fetched objects that its lane had left to stores

**Found by** `ObjectStoresTest`, which failed once on a busy machine. The cause was inferred from the times in the node's log, and then shown in a unit test.

**How it showed.** An emptied replica held more than the newest objects. It could not drop them while a store was down.

**Cause.** A peer's state gives its lists of objects as it begins to open, and its plan only once it is open. In between, the upkeep went by the empty replica's plan, which has no stores.

**Fix.** Before the upkeep fetches a copy, it has the replica's loop state the plan again. That waits for any opening.

**Test.** `UpkeepTest.aReplicaFetchesNothingUnderThePlanThatItHadBeforeItTookAPeersState`.
