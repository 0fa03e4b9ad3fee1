# A rate-limited bank held up the other banks in a file

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** With a tenth of the file for that bank, the others took over seven times as long.

**Cause.** Its payouts waited at a gateway, their lists did not count as taken, and so the sender sent no more.

**Fix.** Bulk payouts for which a bank has no room are answered `pending` at once, and the log sends them as fast as the bank takes them. See [Sharing a bank's rate limit](../sharing-a-bank.md#where-a-backed-up-banks-payouts-wait).

**Test.** `SharedLimitTest.theLogIsToldAtOnceWhatTheLimitHasNoRoomForAndThatItMaySendOn` and `BackedUpBankTest`.
