# A file with ids like `="000101"` was paid again after a spreadsheet saved it

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The first run paid ids with their wrappers. The saved file had plain ids, and all its workers were paid again.

## Cause

The wrapper became part of the id, and a spreadsheet drops it.

## Fix

`Slips` refuses a new id that starts with `'`, or is a formula with text in it. An id that has a receipt keeps it.
Unwrapping ids would have paid old files again.

## Cost

Such exports need plain ids. A file that 0.2.0 paid with wrapped ids is still a new file once a spreadsheet has saved
it. Looking up both wrapped forms of every id would close that, at two more look-ups across lanes for each decision, and
was not built.

## Test

`SlipsTest.anIdThatASpreadsheetWouldUnwrapIsASlipAndKeepsItsBytes`,
`DecisionTableTest.aRowKeepsTheBytesThatEarlierReleasesPaid`
