# A return in a Windows-1252 statement was matched as paid

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The word for a return lost its umlauts, and the exit code was 0.

## Cause

Statements skipped the check that decisions had.

## Fix

A row that is not UTF-8 is `unreadable`, and such a header refuses the file.

## Cost

Such exports must be saved as UTF-8.

## Test

`ReconciliationTest.aRowInAnotherEncodingIsNotMatched`
