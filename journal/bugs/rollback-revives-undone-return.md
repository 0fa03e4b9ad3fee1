# A return that had been taken back read `returned` again after a rollback

**Found by** independent testing of restores.

**How it showed.** Every step of the manual reported success, and the engine was invited to pay anew money that the worker still had.

**Cause.** Resuming put no return in doubt.

**Fix.** The ledger notes the generation in which a return was recorded. One from before the last resumption reads `in_doubt` until a person confirms it or takes it back. A bank that repeats itself confirms nothing, since an undo outlasts that. `doubts settle --statement` names each such payment that the statement shows as paid, and exits 1. It does not undo it, since the statement may end before the money came back. A return or its undo is acknowledged only once it is witnessed.

**A first try** read the outcomes from the command, which has only the admin token. The end-to-end test caught that, and the ruling's own answer now says it.

**Cost.** A person must confirm the old returns that anyone still asks about. [The lists](lists-show-returns-in-doubt.md) were mended later.

**Test.** `ReturnsTest.aReturnFromBeforeARollbackIsInDoubtUntilAPersonConfirmsItOrTakesItBack`.
