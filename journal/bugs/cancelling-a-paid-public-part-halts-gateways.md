# Cancelling a paid receipt by its public part halted every gateway

**Found by** the promise check's plan `brakes`, seed 88103.

**How it showed.** All three gateways exited with code 70 within a quarter of a second, and one did so again after its restart. Nothing was lost or paid twice.

**Cause.** The log cancels a batch's payouts by their public parts, and one may have been paid meanwhile. To tell `recorded` from `paid`, the gateway read the decision's kind, which a public part lacks.
Each halt sent the request on to the next gateway. The one test of this cancelled before the ledger had the outcome, and so took another path.

**Fix.** Without the decision, the gateway asks the ledger whether the receipt was recorded.

**Cost.** One more read of the ledger for each such cancellation.

**Test.** `ClaimConditionsTest.aPublicPartCannotCancelWhatTheLedgerHasAsExecuted`.
