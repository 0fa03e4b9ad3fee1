# Two stray quotation marks still hid a short row

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

The second mark ended a row that had five of eight cells. That row became part of a reason, and `--check` exited with 0.

## Cause

A line in a quoted cell counted as a row only if it had nearly all cells.

## Fix

It also counts if it holds a row's values, with a kind or an amount in that column's place.

## Test

`DecisionTableTest.twoStrayQuotationMarksHideNoRow`
