# A Stripe reversal was lost if no gateway ran for 30 days

## Found by

The manual admitted it.

## How it showed

The payout read `paid` for ever.

## Cause

Reversals were read only from events, which expire, and nothing recorded how far they had been read.

## Fix

The ledger keeps that time, and [a gap is read from the transfers themselves](../reading-stripe.md#the-gap).

## Cost

One ledger write an hour from each gateway, and one read for every 100 transfers after a gap.

## Test

`SparingReadsTest.everyTransferIsReadAfterAGapThatTheListDoesNotCoverAndOnlyThen`, `aGapStaysOpenUntilTheLedgerHasHeardWhatWasFoundInIt` and `StripeProviderTest.aReversalWhoseEventHasExpiredIsFoundAmongAllTransfers`.
