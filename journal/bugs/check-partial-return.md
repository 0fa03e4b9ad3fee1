# 5.00 back of 125.50 made a payout `returned`

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** So did a fee. At Stripe, a reversal of 99% left no trace.

**Cause.** The ledger kept one bit for a payment that came back.

**Fix.** It keeps the part. The payout stays `paid`, with `returned_minor`, until all of it is back. See [Parts of returns, and banks' codes](../returns-and-codes.md).

**Test.** `ReconciliationTest.aTableRecordsNothingAndOffersOnlyAnAmountThatCameIn`, `StripeProviderTest.aReversalOfAPartIsListedAsThatAndTheTransferStaysExecuted` and `PayoutsTest.aStatementWithNoAccountsShowsAPartThatCameBackAndMissesNoHold`.
