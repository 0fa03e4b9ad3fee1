# `payout` said that the log gave no answer, when it had refused

**Found by** resuming a payout over a limit with the token that had sent it.

**Cause.** The command had its own words for every error, including the 403 `own_payout`.

**Fix.** It uses the shared `Failure.of`. For `own_payout` it exits with 1, and names `--token-file`. The shared rule now calls every status from 500 unknown, where it had blamed the arguments for all but 503.

**Cost.** None.

**Test.** `RefusedOrdersTest` fails without the fix.
