# A key that lacked one right gave wrong outcomes, in silence

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** Payouts that Stripe never took read `at_bank`, or reversals were missed. A transfer in test mode counted as paid.

**Cause.** A 403 had each payment claimed and released without end, and nothing named it. A transfer's `livemode` was not heeded.

**Fix.** A key that may not pay pauses the bank, and `status` names each missing right. Test mode must be asked for. See [Whose fault a refusal is](../whose-fault.md).

**Test.** `WhoseFaultTest.aKeyThatMayNotPayPausesTheBankAndNothingReadsAsAtIt`, `aKeyThatLacksAnotherRightIsNamedAndStillPays` and `StripeProviderTest.aTransferInTestModeCountsOnlyIfThatWasAskedFor`.
