# A filter was ignored, and an invented cursor skipped events

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** `&bank=bank-3` listed another bank's payout. The feed took a cursor that it had never given.

**Cause.** Unknown parameters were dropped, and a cursor was not compared with the feed's end.

**Fix.** The list takes `bank`. An unknown or repeated parameter gets 400, and so does a cursor beyond the end.

**Test.** `PayoutsTest.aFilterOrCursorThatWouldBeIgnoredIsRefused` and `FeedTest.aCursorBeyondTheFeedsEndIsRefused`. The `NeedsPersonTest` of `e2e` lists by bank.
