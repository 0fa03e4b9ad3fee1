# `250.000` dinars were paid as 250

## Found by

A reading of the project's own journal and manual.

## How it showed

A comma-separated file of whole dinars was paid a thousandth of its amounts, with exit 0.

## Cause

`Amounts` took commas between cells as evidence of a decimal point.

## Fix

Only the file's other amounts, or `--decimal-mark`, decide.

## Cost

A file whose amounts all look like `1.234` needs `--decimal-mark`.

## Test

`DecisionTableTest.commasBetweenCellsDoNotMakeAPointADecimalMark`
