# A file's status overrode the report's own counts

## Found by

Independent testing of the bank connectors.

## How it showed

A report called a file of three settled, or rejected, and counted only one transfer so. All three took that outcome.

## Cause

`StatusReport` noted only whether a count was zero, and did not know the size of the file.

## Fix

A final status of the whole holds only if the counts cover every unnamed transfer, and every transfer counted under another status
is named (`StatusCounts`). The file's size comes from the records.

## Cost

The unnamed transfers of such a file stay at their bank until a clearer report or a ruling.

## Test

`ReportsTest.aFilesStatusHoldsOnlyIfItsCountsCoverTheRest`.
