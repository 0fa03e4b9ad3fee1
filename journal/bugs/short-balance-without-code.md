# A claw-back from an empty Stripe balance could wait, and pause payments

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** Against a stand-in that refused a reversal in words alone, the claw-back was not rejected. A refusal with no known code waits, and those of ten payees in a row pause the bank.

**Cause.** The adapter expected the code `balance_insufficient`. Stripe's pages that we read name no code for this, and a public program that tested for that one records that it missed the real refusal.

**Fix.** A refused reversal with no known code is also rejected if its words speak of sufficient funds. Transfers are still judged by their codes alone.

**Cost.** It rests on Stripe's wording. If that changes, such claw-backs wait again. Either way no money has moved.

**Test.** `StripeProviderTest.aShortBalanceIsKnownWithoutItsCodeAndNoOtherRefusalIsTakenForOne`.
