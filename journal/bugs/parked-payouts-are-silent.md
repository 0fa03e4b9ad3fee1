# Payouts past their age limit stopped for good, in silence

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** There was no event, metric or alert. `status` said that nothing needed attention, and the command advised a rerun that never paid.

**Cause.** The need for a person was worked out at each reading, and nothing recorded it.

**Fix.** It is a fact in the lane's book, with a reason, an event, a gauge, an alert and a line in `status`. One call resumes the payouts. See [Leaving a payout to a person](../needing-a-person.md).

**Test.** `NeedsPersonTest.payoutsPastTheAgeLimitAreToldOfEverywhereByAnyLeaderAndOneCallPaysThem` in `log`, `NeedsPersonTest` in `e2e`, and the alert's case in `alerts-test.yml`.
