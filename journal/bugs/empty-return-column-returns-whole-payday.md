# `f` or `NULL` in a column about returns made a debit a return

## Found by

Independent testing of payout files, statements and the client.

## How it showed

Paid debits were recorded as returned. After an earlier change they were no longer recorded, but were still called money
coming back.

## Cause

Any cell that was not known to mean "no" counted as "yes".

## Fix

A debit with such a cell is `unreadable`, and the cell is named. A zero with a currency is a zero. [A CSV file never
records](recalled-duplicate-recorded-as-return.md).

## Cost

Such a column must be emptied or removed.

## Test

`ReconciliationTest.moneyThatCameBackOrNeverLeftIsNotThePayment`
