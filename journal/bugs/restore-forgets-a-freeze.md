# A shard that was put back just after a freeze granted again

**Found by** reading the ledger's freezes against the manual, and then in the ledger's rig.

**How it showed.** An idle shard confirmed a freeze, and was put back to an earlier copy before its next mark had left. Nothing showed that it was rolled back, so it granted claims until a gateway told it of the freeze again.

**Cause.** A grant waits until a witness or the board has a mark past it. The confirmation of a freeze did not.

**Fix.** It waits in the same way. The shard still refuses grants from the moment that it has applied the freeze.

**Cost.** A round trip to a watch. While a shard reaches neither a watch nor the board, `freeze` exits 3, though nothing is granted.

**Test.** The ledger's `RollbackTest.aCopyThatLacksAConfirmedFreezeGrantsNothing`.
