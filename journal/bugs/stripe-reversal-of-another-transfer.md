# The reversal of another Stripe transfer returned a payout

## Found by

Independent testing of the bank connectors.

## How it showed

A top-up in a payout's transfer group was reversed, and the payout read `returned`.

## Cause

The group alone named the payment, and any text that contained a reference counted.

## Fix

An earlier change already required an attempt in the transfer's metadata. The reference must now also be the whole text.

A transfer with a copy of the metadata still passed. Now an event only suggests a payment, and [the oldest transfer with its attempt](../reading-stripe.md#which-transfer-is-the-payments) decides.

## Not taken

Requiring an attempt of this very rail would lose the returns of transfers made before a change of rail.

## Cost

One more read for each reversal.

## Test

`StripeProviderTest.theReversalOfATransferThatNoGatewayMadeIsNoReturn`,
`KeysTest.aBanksReturnCountsOnlyForItsOwnPaymentByItsExactReference`.
