# A batch's payout went over a limit before its batch was approved

**Found by** independent testing of the brakes. On a quiet lane, its event and its row fell into an earlier period.

**Cause.** A release does not move the book's time, which was still that of the lane's last news.

**Fix.** The leader moves the book's time on before each release, and releases nothing if that fails.

**Cost.** One more replicated command for each 4,096 payouts of a batch.

**Test.** `BatchesTest.whatALimitStopsIsDatedAfterTheApproval` fails without the fix.
