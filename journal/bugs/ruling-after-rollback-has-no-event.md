# After a rollback, a ruling of `executed` on a rejected payout gave no event

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** A payout was ruled `rejected`, and its bank booked it after all. The ledger was restored from before, and `doubts settle --statement` found the debit. The feed still ended with `rejected`, which invites paying anew.

**Cause.** The log never asks again about a final outcome, and the ledger listed only a file bank's late settlement.

**Fix.** The ledger lists each barred slot that ends executed, by a ruling or by its bank's word.

A plain `paid` would have been wrong. The log would take it for the undo of a return that the same rollback lost, and send a claw-back. A late settlement that is told again had that fault already. So both are now marked `execution_only`, which overturns `rejected` and `cancelled` and leaves a return alone.

**Cost.** A change record for each such payment, and a field in that list.

**Test.** `FileBanksTest.anExecutionUnderTheBarIsListedOnce`, `FeedTest.anExecutionThatIsFoundAfterARollbackOverturnsAnEndingButNoReturn`.
