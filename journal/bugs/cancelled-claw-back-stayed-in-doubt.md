# A claw-back that Stripe had made stayed in doubt

**Found by** independent testing of 0.5.0's connectors on real processes, with `cancelled-claw-back-at-stripe-never-ends`.

**How it showed.** The reversal's answer was lost, and the claw-back was then cancelled. It never ended, and by reading a false ruling of `not_executed` would have been taken.

**Cause.** A reversal has no reference of its own at Stripe. Only a resend knew which payment to look at, and none follows a cancellation or a freeze.

**Fix.** If Stripe has nothing under an attempt's reference, the gateway reads its decision from the log. For a claw-back it then looks among the reversals of the payment that it names.

**Not taken.** Recording own reversals from Stripe's events. Those are read only every 11 minutes while nothing is paid.

**Cost.** A look-up that finds nothing also reads the log, for 2 s at most. A claw-back's takes a second request, or a third beyond ten reversals. While the log cannot be read, the answer is "not found" as before, and the look-up is repeated.

**Test.** `StripeProviderTest.aLookUpFindsAClawBackThatWasMade`.
