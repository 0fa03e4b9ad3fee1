# A shard's rollback took orders out of the audit feed

**Found by** independent testing of the operator's tools, by reading.

**How it showed.** A return was recorded, and the shard was put back to an earlier copy and resumed. The feed lacked `record_return`, and said `complete`.

**Cause.** Only the shard kept the payment side's orders. It also listed them while it was rolled back, and without asking whether it still led.

**Fix.** Lane 0's leader copies each shard's orders into its book twice a second, encrypted and in the same places. The feed joins both lists, so old cursors stay good.
A shard lists its orders only while it serves and leads. The page that has a `resume_shard` is not `complete`, and `audit-events` then exits 3 and says why.

**Second fix.** That left the shard's last half second. A gateway now has the log copy a ruling's or a return's record before it obeys the order.

**Not taken.** Refusing an order while the log does not answer, since the operator could then keep a return from being recorded, or a doubt from being settled.
So an order from such a time can still be lost, as can a `resume_shard` or `trust_returns` from the last half second, which no gateway carries. Nothing can tell whether one was.

**Cost.** A new command, a new kind of record in the book, and two calls a second to a gateway. The feed gives no shard's orders while lane 0 has no leader.
After a rollback, every run of `audit-events` from the start exits 3. A ruling or return waits for a round of copying, and up to 3 s for a silent log.

**Test.** The first three of `OrdersTest`, `AdminOrdersTest`, and on real processes `RollbackTest.theAuditFeedKeepsAnOrderThatAShardLostAndIsNotCalledComplete`.

**Since then.** The rest is fixed, and no gateway waits for the log any more: [the witnesses keep the orders](../witnesses-keep-the-orders.md).
