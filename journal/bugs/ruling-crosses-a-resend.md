# A person's ruling could cross a resend at a bank with keys

**Found by** reading the code of 0.2.0.

**How it showed.** A ruling of `not_executed` or `rejected` could be recorded while a copy of the transfer was still on its way, and so lead to a second payment.

**Cause.** The ruling did not wait out the clock skew and the transit time that the manual allows.

**Fix.** It is declined until a tenth of the key's life and 91 minutes more have passed since the claim.

**Test.** `KeysTest.aRulingWaitsUntilNoCopyCanStillReachTheBank`.
