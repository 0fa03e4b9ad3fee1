# A cancellation that a rollback lost ended as `rejected`

**Found by** the simulator: seeds 940013, 940035, 940090 and 940098 of `--brakes`.

**How it showed.** A batch was cancelled while its shard was rolled back. After a ruling of `not_executed` its payouts read `rejected`, though no bank had rejected them.

**Cause.** A ruling could only execute, reject or free a slot, so the gateway closed a cancelled one as rejected.

**Fix.** `Settlement.ofForgottenCancellation` passes the checks of a rejection, and ends the slot as cancelled. A person who rules `rejected` still gets that.

**Cost.** A third reserved attempt number in the ledger's log. No earlier command has it.

**Tests.** `RollbackTest.aRulingEndsAForgottenCancellationAsCancelledWhateverTheCopyHeld`, `FaultsTest.aCancellationThatARollbackLostEndsAsCancelled` and `RecordedTest`. The simulator's engine no longer accepts `bank_rejected` for such a payout.
