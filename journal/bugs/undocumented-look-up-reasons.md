# `/v1/payouts` gave two reasons that no page named

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** They were `look_up` and `look_up_first`.

**Cause.** They are the log's own marks for a repeat, and reached the caller when the repeat's look-up failed.

**Fix.** That answer has the documented reason `leader_changed`.

**Test.** `FeedTest.aRepeatWhoseLookUpFailsGetsADocumentedReason`.
