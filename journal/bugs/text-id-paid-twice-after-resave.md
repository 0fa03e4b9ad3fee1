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

That first fix missed the files that 0.2.0 had already paid with wrapped ids: once saved, they were still new. So `ResavedRows`
asks the log for both wrapped forms of each row's id, 2,000 rows at a time, and gives `id_conflict` with the earlier outcome.
The log could have asked for every decision, as it does for Unicode forms. But an id's forms are in other lanes, so every
decision of every engine would then have needed every lane. Only a table can have been through a spreadsheet.

## Cost

Such exports need plain ids. The log has a new route, `POST /v1/payouts/logged`. A table is sent only while every lane
answers, and once a look-up has timed out the rest of the file is not sent. A log of 0.2.0 cannot be asked, and is sent the rows as before.

## Test

`SlipsTest.anIdThatASpreadsheetWouldUnwrapIsASlipAndKeepsItsBytes`,
`DecisionTableTest.aRowKeepsTheBytesThatEarlierReleasesPaid`, `ResavedRowsTest`, `ResavedTableTest`
