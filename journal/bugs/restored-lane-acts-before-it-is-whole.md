# A restored lane acted before it had caught up

**Found by** independent testing of the operator's tools. While the watches were slow, a revoked token lifted a freeze, and `token revoke` missed the newer token of that name.
One unfinished payout in the backup gave every later row the date of the restore, and made a cursor skip ten `paid` events.

**Cause.** Only some features asked whether the lane had its whole history. The others worked on the backup's state, and entered the ledger's news ahead of what the catch-up then replayed.
The test itself ignored tenures until a bid was refused, and a paused lane makes none.

**Fix.** `Lane.submit` is the way to change the book or the terms, and takes nothing until the board has been heard and shows no seal or tenure that the lane lacks. Only windows, tenures and the replay go round it.
Such a lane also starts no errand, vouches for no token, and gives no look-up or page of a feed. A freeze still reaches the ledger.

A restored shard also took a restored log's freezes for all there are, or its silence for none, and paid a frozen bank. A node that is not whole now marks its orders as partial,
and its `/health` has a `detail`, so that the gateways' wait does not run.

**Cost.** After a restart, callers' tokens, orders and the feed get 503 until the board answers, and the backlog waits. A lane that can never catch up stays so. `pause` and `resume` need some lane that can record them.

**Test.** `RestoredLaneTest.aLaneThatIsBehindTakesOnlyTheOperatorsFreeze`, and `FreezeRelayTest`. The five scripts that showed these on real processes no longer do.
