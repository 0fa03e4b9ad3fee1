# A blocked account in one currency had its payday rejected

## Found by

Independent testing of the clients and connectors.

## How it showed

Every USD payout was rejected once the bank had taken one in EUR.

## Cause

Any payment of the same kind cleared the suspicion that the payer was at fault.

## Fix

Refused payees are counted, and a suspicion is cleared, for each kind and currency apart.

## Cost

None.

## Test

`BlockedAccountTest.paymentsInAnotherCurrencySayNothingOfThisOnesAccount`.
