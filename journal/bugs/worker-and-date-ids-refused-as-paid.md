# Daily ids of a worker's number and the date were refused as paid

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

With ids such as `2004821020270213`, every row of the 11th to the 19th got `id_conflict`, with the outcome of the 10th.

## Cause

[Rounding](rounded-id-paid-twice-after-resave.md) such an id gives the same worker's id of the 10th, which counted at any amount.

## Fix

A rounded twin of a row that is not rounded counts only if the amounts agree. A row that kept its digits has not been through the spreadsheet.

## Cost

A row with the amount of the 10th is still refused, and must be sent as a JSON line. An original that is edited after its rounded copy was paid is paid as a new row.

## Test

`ResavedRowsTest.anIdThatEndsInADateIsNotTheOriginalOfAnotherDaysAmount`

**Since then** [one rule](../ids-in-tables.md) has replaced this tracing, and closed what it left open: a table brings no new id of such a form. The test is `TableIdCheckTest`.
