# Whole statements were called incomplete

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

Three that release 0.2.0 passed were `unreadable`: a camt with both its parts and no page numbers, a table whose last day had not closed, and one with `amount_minor` beside balances in major units.

## Cause

The [checks of a statement's own figures](statement-that-refutes-itself-passes.md) took any `INTM` balance for a lone page, added all rows up to the last closing balance, and added cents to euros.

## Fix

An `INTM` balance that ends one part and opens the next joins them. With more opening balances than closing ones, only the closed days are added up. Balances with decimals are taken as major units.

## Cost

None.

## Test

`ReconciliationTest.aCamtsPagesAreAddedUpTogether`, `aTablesOwnFiguresShowADebitThatItLacks`
