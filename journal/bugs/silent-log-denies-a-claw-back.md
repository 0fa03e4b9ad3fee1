# Beside a silent log, a claw-back that Stripe made could be ruled out

**Found** by the tester of [the look-up's fix](cancelled-claw-back-stayed-in-doubt.md), on real processes. With the log down and the key's four hours over, a ruling of `not_executed` was taken. The claw-back read `cancelled`, or went again under a new key and was made twice.

**Cause.** Only the log knows that an attempt is a claw-back's. `KeyedBank.find` took "the log cannot say" for "it is none", and passed on Stripe's "not found" for the wrong group.

**Fix.** Once the key may no longer be used, that is "unknown". Before then it stays "not found", which leads only to a copy under the same key, so a lost payment does not wait for the log.

**Cost.** At Stripe, a ruling that a payment was not made needs the log to show its decision.

**Test.** `StripeProviderTest.aClawBackIsNotDeniedWhileTheLogIsSilent`.
