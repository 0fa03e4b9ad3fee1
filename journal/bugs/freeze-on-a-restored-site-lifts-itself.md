# A freeze on a restored site lifted itself

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** The log and the ledger were restored. Before the lane had caught up, `freeze` exited 0. The same order had been given and lifted after the backup, so the catch-up lifted the new freeze, and a payout was paid.
Meanwhile the list said `complete` and lacked a freeze that stood, and lifting that one got 404.

**Cause.** An order's id follows from its caller, bank and reason, and from the lifts that the node knows. A node that is behind gave out an id whose lift it had yet to learn, or took the order for a repeat of a freeze in its backup.

**Fix.** A node whose lane is not whole puts its own start into the id, and takes no older freeze for a repeat. It calls no list complete and no id unknown. `freeze --list` had ignored `complete`, and now exits 3.

**Rejected (reasoned).** The board's count of windows would give every node the same id, but it stands still in a pause, so a second restore could meet the same lift.

**Cost.** An order that is repeated at another node, while one of the two may be behind, can leave two freezes to lift. `status` names both.

**Test.** `RestoredLaneTest.aFreezeOnARestoredSiteOutlastsTheLiftingOfALikeOne` fails without each half of the fix. `FreezeListTest` covers the command.
