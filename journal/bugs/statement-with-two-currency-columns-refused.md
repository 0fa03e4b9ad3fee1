# A statement with two currency columns was refused

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The export named the currency beside both the balance and the amount.

## Cause

That column could not repeat.

## Fix

It may. A row whose currencies disagree is `unreadable`.

## Cost

None.

## Test

`ReconciliationTest.moneyThatCameBackOrNeverLeftIsNotThePayment`
