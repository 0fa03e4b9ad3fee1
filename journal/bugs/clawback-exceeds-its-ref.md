# A claw-back could take more than the payment that it named

**Found by** reading the defaults.

**How it showed.** A claw-back of 101 that named a payment of 100 was executed.

**Cause.** The rule for a `ref` compared everything but amounts.

**Fix.** It is refused as `over_ref`, or cancelled if it was logged first. A part that has come back counts against what is left. Each claw-back is compared alone, so their sum is not capped yet.

**Cost.** An engine must know the new reason.

**Test.** `FollowingRefsTest.aClawBackOverItsPaymentIsRefusedOrCancelledInEitherOrder` and `RefRuleTest.aClawBackTakesNoMoreThanIsLeft`.
