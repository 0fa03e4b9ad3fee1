# A rollback forgets a bank's return and its undo, and the payout reads `returned` again

**Found by** independent testing of the recent fixes to payments.

**How it showed.** The backup was older than both. After `doubts resume` the feed went paid, returned, paid, returned, which invites paying anew money that the worker has.

**Cause.** A gateway that starts reads its bank's list of returns from the beginning. The ledger has nothing for the slot, so it takes the word as news.

**Fix.** A bank's word that more came back of a payment from before the last resumption puts the return in doubt, and [on a person's list](returns-in-doubt-are-on-no-list.md). That holds even if a person has undone it again since, because the gateway's repeat may come later. Once the ledger has heard the word, repeats change nothing.

At first such a payment read `in_doubt` in the ledger. But the log tells its own `paid` despite that, and would have sent a claw-back. So it reads `unknown`.

A bank's own undo of a return in doubt made the payment `paid` with no event. It now has one.

**Cost.** After a rollback, a true return of an older payment needs a person, and so does one that was lost and that the bank tells again.

**Test.** `ReturnsTest.aBanksWordThatMayRepeatAnUndoneOneIsInDoubtAfterARollback` and the two after it.
