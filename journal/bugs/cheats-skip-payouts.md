# An armed cheat never fired on `/v1/payouts`

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** No drill covered the main route.

**Cause.** The crooked log put its cheats before `/v1/decisions` alone.

**Fix.** The cheats wrap the log's taking of decisions, which every route feeds, and the drills send payouts. See [Cheats on every route](../quick-ci.md#cheats-on-every-route).

**Test.** `DrillsTest`, which plays every cheat through `/v1/payouts`.
