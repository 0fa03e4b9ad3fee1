# An executed hold was refused as spendable

## Found by

Independent testing of the bank connectors.

## How it showed

Its bank had moved to a rail that carries only payments, and a repeat got `wrong_bank`.

## Cause

That refusal, and the one for a bank that is not served, never asked the ledger.

## Fix

Both are given only if the receipt is unspent.

## Cost

A call to the ledger for each such refusal.

## Test

`EnrolmentsTest.anExecutedReceiptStaysSpentAtAGatewayThatCouldNotCarryIt`.
