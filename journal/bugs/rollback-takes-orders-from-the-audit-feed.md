# A shard's rollback took orders out of the audit feed

**Found by** independent testing of the operator's tools, by reading.

**How it showed.** A return was recorded, and the shard was put back to an earlier copy and resumed. The feed lacked `record_return`, and said `complete`.

**Cause.** Only the shard kept the payment side's orders. It also listed them while it was rolled back, and without asking whether it still led.

**Fix.** Lane 0's leader copies each shard's orders into its book twice a second, encrypted and in the same places. The feed joins both lists, so old cursors stay good.
A shard lists its orders only while it serves and leads. The page that has a `resume_shard` is not `complete`, and `audit-events` then exits 3 and says why.

**Not taken.** Having an order wait for the log's copy, since the payment side must not need the operator's log to settle a doubt.
So an order from the shard's last half second, or from a time when the log was down, can still be lost. Nothing can tell whether one was.

**Cost.** A new command, a new kind of record in the book, and two calls a second to a gateway. The feed gives no shard's orders while lane 0 has no leader.
After a rollback, every run of `audit-events` from the start exits 3.

**Test.** The first two of `OrdersTest`, and on real processes `RollbackTest.theAuditFeedKeepsAnOrderThatAShardLostAndIsNotCalledComplete`.
