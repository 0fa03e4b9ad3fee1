# The ledger stood still each time that it saved its state

**Found by** a trial build that [prints what blocks a loop](../../experiments/long-tasks/README.md). At 3,500 payments a second it caught one wait of 22 ms in 42 s, and the real day's trace then showed the same at full size.

**How it showed.** At 55,000 payments a second on separate machines, claims waited 120 to 700 ms at the ledger every 4.1 s, with no fault. The log took some gateways for slow meanwhile, and sent their rows to cold ones. That was most of [the calm's tail](../the-calm.md).

**Cause.** A shard saves its state after each 32 MiB of commands. Another thread writes that batch, which took about 0.45 s. A look-up read through the waiting batch, but a scan first waited for it to be written.
The first lane's leader asks for the shard's acts twice a second, which is a scan on the loop that also grants. On one machine the batch is written too soon for that to stand out.

**Fix.** A scan reads through the waiting batches too. Only after a write has met damage does it make them first, so as to report that.

**Tests.** `KeyValueTest.aScanSeesTheWaitingWritesInOrderWithoutMakingThem` and `aScanDoesNotWaitForAWriteThatIsUnderWay`.
