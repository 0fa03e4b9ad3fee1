# A decision that 0.1.0 logged could not be cancelled by its id

**Found by** the promise check's `upgrade` run. Its judge was then taught to pass over the refusal, which a review of the project's records noticed.

**How it showed.** The answer was `invalid_receipt` with `"spendable": true`, even for a decision that had been paid.

**Cause.** Release 0.1.0 stored no key with a decision, so the log can make only the receipt's public part, and a gateway wanted the whole.

**Fix.** A gateway cancels by a public part, which is all that the ledger ever saw. It still needs the gateway token, and the operator's signature. A leader that lacks a key
gave the same refusal, and now answers `in_doubt`. The judge's exception and the driver's detour are gone.

**Cost.** A holder of the gateway token can cancel a receipt whose public part it has seen, as on the board. Such decisions are still in no list, since the log cannot read their ids.

**Test.** `BarredIdsTest.aDecisionOfTheFirstReleaseIsCancelledByItsId`, `ClaimConditionsTest.aPublicPartCancelsItsReceiptAndPaysNothing`, and `UpgradeTest` on real processes.
