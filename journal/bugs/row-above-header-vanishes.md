# A row above the header vanished

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

A sheet was sorted with its header. A payout above it with a reason of two lines got no output and no payment, and the exit
code was 0. A statement's debit with one empty cell vanished in the same way.

## Cause

Each line above the header was parsed alone, and one that could not be parsed had no cells. Only the number of filled cells
made a line a row.

## Fix

A quoted cell is followed into the next lines, and a line that still cannot be parsed is split as it is. A line is also a row
if, at any usual separator, it has a kind or an amount in that column's place.

## Cost

A title that has a negative number in the amount's place, and is no balance, must be deleted.

## Test

`DecisionTableTest.noRowAboveTheHeaderPassesForATitle`, `ReconciliationTest.noDebitAboveTheHeaderPassesForATitle`
