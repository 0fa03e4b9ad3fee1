# Resuming a bank's payouts over a limit lost its reason

**Found by** independent testing of the brakes, and of the clients. The audit feed had an empty reason after `payout --resume --bank B --over-limit --reason R`.

**Cause.** `PayoutQueries.resumeOverLimit` built its own body.

**Fix.** It uses the one method that builds the class's other orders.

**Test.** `PayoutQueriesTest.everyResumptionGivesItsReason`.

Both scripts that showed it are outdated: they resume with the token that sent the payout, which now gets `own_payout`.
