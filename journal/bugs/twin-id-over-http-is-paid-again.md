# One id in two spellings was paid twice over HTTP

**Found by** a test in the log's rig, and then by a tester on real processes. Another saw that the JSON lines `007` and `7` for one worker were both paid.

**How it showed.** An engine sent `wk01-17`, and then the same payout as `WK01-17`. Both were paid.

**Cause.** Only the commands asked for an id's other spellings. Between the lines of one file they compared bare forms, which keep a number's leading zeros.

**Fix.** The log [holds the later spelling for a person](../ids-that-come-again.md#a-twin-over-http), after `upgrade finish`. That entry has the costs, and what remains. The commands compare numbers without their zeros.

**Tests.** `IdsThatComeAgainTest`, and `TwinCheckTest.aNumberWithOtherZerosInTheSameFileIsRefused`.
