# A rollback cancelled the reissue of a returned release

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** The reissue waited in a freeze while the shard was rolled back. It ended `cancelled`, and the worker was not paid.

**Cause.** The rollback made the release read `in_doubt`. That forbids a reissue, and the leader cancels a logged release on any such verdict.

**Fix.** It waits while what it replaces is in doubt. A doubted return also [reads `unknown`](doubted-return-read-paid.md) now, so a new reissue of one gets `retry`.

**Also found.** The same run found that old disks bring back the parking of a payout that was resumed since. It is then listed as `refused`. One fix was tried: `Checking` unparked a young payout and let it go on, in place of listing it as `refused`. That paid it, but also lifted the late parking that `NeedsPersonTest` expects a person to see. It was withdrawn, since the leader cannot tell an old parking from one whose listing a restored log has lost. [A ruling now lifts it](rollback-brings-a-parking-back.md).

**Cost.** None.

**Test.** `ChangedOutcomesTest.aLoggedReissueOfAReleaseWaitsWhileARollbackCastsDoubtOnWhatItReplaces` fails without the fix.
