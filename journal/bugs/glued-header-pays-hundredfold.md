# A second header that was glued to a row, or had a digit, was not seen

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

Two exports were joined with `cat`, and the first lacked its last line break. The second gave cents, and its rows were paid
as euros. The same happened under a heading such as `amount (1/100)`.

## Cause

The [first fix](second-header-pays-hundredfold.md) took any line with a digit under `amount` for a row.

## Fix

A header is now told by its lack of values, in any language: it has no kind, and no amount with a currency. That is asked of
a whole row, of the cells that a row has too many, and of the parts of its last cell at other separators. Statements use the
same code.

## Cost

A row with six or more surplus cells of words refuses the file, and not just its line.

## Test

`aSecondHeaderIsSeenAtTheEndOfARowOrWithDigitsInIt`, in `DecisionTableTest` and in `ReconciliationTest`
