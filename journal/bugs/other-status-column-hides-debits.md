# A `Pending` in any status column hid a booked debit

## Found by

Independent testing of payout files, statements and the client.

## How it showed

A repeated and an unbacked debit gave no finding, because their `receipt status` was `Pending`.

## Cause

One status was enough to pass a row over.

## Fix

A row is passed over only if the transfer's own status says so and no other disagrees. Otherwise it is `unreadable`.

## Cost

None.

## Test

`ReconciliationTest.moneyThatCameBackOrNeverLeftIsNotThePayment`
