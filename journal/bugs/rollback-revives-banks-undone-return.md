# A rollback forgets a bank's return and its undo, and the payout reads `returned` again (open)

**Found by** independent testing of the recent fixes to payments.

**How it showed.** The backup was older than both. After `doubts resume` the feed went paid, returned, paid, returned, which invites paying anew money that the worker has.

**Cause.** A gateway that starts reads its bank's list of returns from the beginning. The ledger has nothing for the slot, so it takes the word as news.

**Fix.** None was tried yet. A bank's return of a payment from before the last resumption should be in doubt until a person confirms it. That first needs [such returns to be on a list for a person](returns-in-doubt-are-on-no-list.md), or every true return of an older payment would wait in silence.

**Cost.** None.

**Test.** `ReturnsTest.aBanksWordThatMayRepeatAnUndoneOneIsInDoubtAfterARollback`, which is expected to fail.
