# The reversal of another Stripe transfer returned a payout

## Found by

Independent testing of the bank connectors.

## How it showed

A top-up in a payout's transfer group was reversed, and the payout read `returned`.

## Cause

The group alone named the payment, and any text that contained a reference counted.

## Fix

An earlier change already required an attempt in the transfer's metadata. The reference must now also be the whole text.

## Not taken

Requiring an attempt of this very rail would lose the returns of transfers made before a change of rail.

## Cost

None. A transfer made by hand with a copy of the gateway's metadata is still taken for the gateway's.

## Test

`StripeProviderTest.theReversalOfATransferThatNoGatewayMadeIsNoReturn`,
`KeysTest.aBanksReturnCountsOnlyForItsOwnPaymentByItsExactReference`.
