# Beside a silent log, a claw-back that Stripe made could be ruled out

**Open. Found** by the tester of [the look-up's fix](cancelled-claw-back-stayed-in-doubt.md), on real processes. With the log down and the key's four hours over, a ruling of `not_executed` was taken, and the claw-back read `cancelled`. With the log up it read `paid`.

**Cause.** Only the log knows that an attempt is a claw-back's. `KeyedBank.find` takes "the log cannot say" for "it is none", and passes on Stripe's "not found" for the wrong group. Release 0.5.0 did that always.

**No fix was built.** Answering "unknown" would be true, but every lost payment at Stripe would then wait for the log before it is sent again. That should hold only for the look-up before a ruling, or the claim should say what it reverses.

**Test.** `StripeProviderTest.aClawBackIsNotDeniedWhileTheLogIsSilent`, marked as expected to fail.
