# A return that was listed under its idempotency key was dropped

**Found by** independent testing of the bank connectors, as a lead, and then shown in a test.

**How it showed.** A bank listed a return as `REFERENCE.ATTEMPT`. The payout stayed `paid`, and nobody was told.

**Cause.** A text that only contains a reference counts as somebody else's transfer.

**Fix.** One that has the exact form of a key is an [unclear return](unclear-returns-are-dropped.md), which `status` names until a person records it. It is not recorded unasked: the ledger forgets which attempt it paid, and a false return invites a second payment.

**Cost.** A person must record each.

**Test.** `PartsTest.aReturnThatIsListedUnderItsKeyIsNamedUntilAPersonRecordsIt`.

**A lead that was no bug.** The same testing saw a Stripe transfer stay `paid` after a claw-back of a part and a reversal of the rest by hand. The rest is a returned part, as `StripeProviderTest.onlyWhatSomeoneElseReversedHasComeBack` shows. Calling all of it returned would count the claw-back twice, and invite both its refund and a whole reissue. Only the manual's sentence was wrong.
