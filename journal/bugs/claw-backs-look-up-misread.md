# Stripe's answer to a claw-back's look-up was misread

**Found by** a review of the Stripe adapter.

**How it showed.** A claw-back first looks its transfer up. After a 429 for that, the gateway went on sending at once. After a 403, which a key with only the right to write gets, it paused all payments.

**Cause.** A failed look-up means that no copy of the reversal has left. `Word.Limited` could not say that, so the adapter used a word with no pause. `Word.Denied` blames the key for every transfer.

**Fix.** `Word.Limited` says whether it holds for every copy. `Word.LookUpDenied` makes only that claw-back wait, and `status` names the missing right.

**Tests.** `StripeProviderTest.aRateLimitOnAClawBacksLookUpAsksForAPause` and `aClawBackWhoseLookUpIsDeniedBlamesNoPayment`, and two on claw-backs in `SparingReadsTest`.

**Cost.** None.
