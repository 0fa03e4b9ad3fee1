# After a rollback, a payment that its bank had settled after all read `rejected` again

**Found by** reading the fix for [a settlement after a rejection](settled-after-rejected-stays-rejected.md) beside the rollback guard. It was shown in tests, and not on real processes.

**How it showed.** The copy held the rejection and not its correction. A resumption bars only what is unspent, so the slot read `rejected`, which invites paying anew.

**Cause.** A gateway deleted its note of a late execution once the ledger had taken it.

**Fix.** The note moves to `records/paid-late` and stays. A shard records which banks take files. After a resumption it calls no barred slot rejected or cancelled, if it may be such a bank's, until a gateway has told it all of that bank's notes again. The answer names the generation, so it counts for one resumption only. A person's `rejected` stands in for it, slot by slot.

A barred slot takes a late execution even if the copy lacks its rejection too.

Telling every note again and again would have been simpler, but the old answer would be given until the next round, and for as long as the directory was out of reach.

**Cost.** One new ledger command, and one call a second from each gateway to each shard for each such bank. After a resumption, old rejections and cancellations are in doubt for a second or two. A copy from before this release does not know the bank until its gateway has called once. A directory that is lost together with the ledger's newer disks takes its notes with it.

**Test.** `FileBanksTest.afterARollbackNothingReadsUnpaidUntilItsBankHasRetoldWhatItPaidLate` and the three after it; `ReportsTest.aShardThatResumesHearsOfItAgain`.
