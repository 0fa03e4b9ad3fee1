# Two stray quotation marks dropped the rows between them

## Found by

Independent testing of payout files, statements and the client.

## How it showed

Three rows became part of one reason. They got no output line, and the exit code was 0.

## Cause

That is valid CSV, and nothing looked inside a cell.

## Fix

`CsvTable.requireOneRow` refuses a file in which one row's lines look like two rows, or like one while its cells have
slipped. Statements get the same check.

## Cost

A reason with a second line that has a digit and a whole row of separators must be sent as JSON.

## Test

`DecisionTableTest.twoStrayQuotationMarksHideNoRow`
