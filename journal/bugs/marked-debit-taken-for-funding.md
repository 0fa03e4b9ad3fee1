# A row that was marked as a debit was taken for funding

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

In a statement with signs, a row of 5,000.00 had no minus, and `D` under `Sens`. `reconcile` exited with 0.

## Cause

The heading is not known, so only the sign was read.

## Fix

A column marks debits if a row with a minus says "debit" in it. A credit with no reference that has that mark is `unreadable`.

## Test

`ReconciliationTest.aRowThatIsMarkedAsTheDebitsAreIsNoFunding`
