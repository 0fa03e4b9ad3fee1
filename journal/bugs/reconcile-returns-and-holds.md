# `reconcile` failed a known return and a hold

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A right statement had findings for both.

**Cause.** A return was a finding even once it was recorded. A hold is on no statement, and nothing but its account could show that it was one.

**Fix.** A recorded return matches. The log's locked keys show which decisions are holds. See [The entry on reconciling](../reconciling.md#the-logs-locked-keys-open-what-has-no-account).

**Test.** `ReconciliationTest.aRecordedReturnMustBeOnTheStatement` and `aHoldNeedNotBeListedUnlessTheLogsKeyDoesNotShowThatItIsOne`.
