# A Stripe reversal was lost if the list of transfers lagged

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

A stand-in listed the event 12 s before its list of transfers showed the reversal. The payout stayed `paid`. It is not known whether Stripe
itself lags so.

## Cause

`Reversals` read the group once for each event, and dropped it if nothing was reversed.

## Fix

It keeps the event until the group shows at least its amount, and reads the group again after 1, 2, 4 and more passes.

## Cost

A few more reads for each such event.

## Test

`StripeProviderTest` fails without the fix. The script that showed the bug now passes.
