# A blocked payer had every payout rejected if they came slowly

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

An HTTP bank answered `AC06` to cash-outs that came 5 s apart. Each was rejected, and `status` named nothing.

## Cause

The count of payees in a row was dropped whenever no payment waited, and each was rejected before the next came.

## Fix

The count ends only after an execution, or after an hour without a refusal.

## Cost

Each gateway still rejects the first two of a trickle, since nothing tells them from a blocked payee.

## Test

`WhoseFaultTest.payeesAreRefusedInARowHoweverSlowlyTheyComeUnlessOthersArePaid`.
