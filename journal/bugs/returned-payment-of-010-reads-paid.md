# A returned payment of 0.1.0 got only the event `paid`

## Found by

Independent testing of the operator's tools.

## How it showed

It was sent to `/v1/payouts` after its return had been recorded.

## Cause

The book dropped a change for a slot that it lacked, and later heard only `paid`.

## Fix

The page keeps the last such change, and tells it when the slot is asked for.

## Cost

None. The very request that adds the slot is still answered from the gateway's `already_spent`.

## Test

`BookTest.whatCameBackOfAPaymentThatTheBookLacksIsToldOnceItIsAskedFor`.
