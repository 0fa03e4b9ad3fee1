# The repeat of a logged decision was called invalid

**Found by** independent testing of a record of clients' calls.

**How it showed.** A decision was cancelled while over a limit or in a batch. `/v1/decisions` then refused its repeat with no slot, so an engine that had lost the first answer would take it as never logged.

**Cause.** `NoReceiptResults.withheld` did so on purpose, since there is no receipt to pay.

**Fix.** The repeat stays `pending`, with its slot, its receipt's public part and the reason `cancelled`.

**Cost.** The Java record `DecisionResult.Pending` has a third component.

**Test.** `BatchesTest.cancellingAnOpenBatchSpendsEveryReceiptAndItCanNeverBeApproved`, which had required the refusal.
