# One payment that could not be carried dropped gateways for its bank

## Found by

Independent testing of the payment path.

## How it showed

The log then used one gateway for that bank, and stopped paying it when that one died.

## Cause

A `wrong_bank` ruled a gateway out for the bank, for good.

## Fix

It rules the gateway out for that receipt. For the bank's others it is only the last choice (`Detours`).

## Cost

Each such payment is shown to every gateway before it is refused, and waits while one is down.

## Test

`SenderTest.aPaymentThatNoGatewayCanCarryLeavesThemAllInUse`.
