# After a rollback, a returned payment read `paid` and was clawed back

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** A return was recorded while the log was stopped, and the shard was restored from a backup that had it. `doubts` listed the return, but the look-up said `paid`, and a claw-back of it all was executed.

**Cause.** The ledger reported a return from before a rollback as `in_doubt`, taking it that the log had heard of it. The log tells `paid` in place of `in_doubt` for what it has as paid.

**Fix.** Every return that awaits a person's confirmation reads `unknown`, as one on a bank's word already did. A ruling's answer learns of it from the list of doubts.

**Cost.** Look-ups and statements say `unknown` for such a payment, where they said `in_doubt`.

**Test.** The two tests of returns from before a rollback in the ledger's `ReturnsTest` fail without the fix.
