# A freeze on a restored site lifted itself

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** The log and the ledger were restored. Before the lane had caught up, `freeze` exited 0. The same order had been given and lifted after the backup, so the catch-up lifted the new freeze, and a payout was paid.
Meanwhile the list said `complete` and lacked a freeze that stood, and lifting that one got 404.

**Cause.** An order's id follows from its caller, bank and reason, and from the lifts that the node knows. A node that is behind gave out an id whose lift it had yet to learn, or took the order for a repeat of a freeze in its backup.

**Fix.** A node whose lane is not whole first asks the ledger. If no shard is sure of its freezes either, the lane's leader puts its own start into the id, and takes no older freeze for a repeat. Other nodes answer 503. None calls a list complete or an id unknown. `freeze --list` had ignored `complete`, and now exits 3.

**A fix that failed.** At first every node that was not whole made its own id. But a node is not whole after any restart, so a repeated order left a second freeze that nobody lifted. Five of 30 seeds of `--freezes` showed that.

**Rejected (reasoned).** The board's count of windows would give every node the same id, but it stands still in a pause, so a second restore could meet the same lift.

**Cost.** A node that is not whole takes one more round trip to freeze. An order that is repeated across the resumption of a restored site, or a change of its leader, can leave two freezes to lift. `status` names both.

**Test.** `RestoredLaneTest.aFreezeOnARestoredSiteOutlastsTheLiftingOfALikeOne` fails without each half of the fix. `FreezeRelayTest` covers the ledger's answer, and `FreezeListTest` the command.
