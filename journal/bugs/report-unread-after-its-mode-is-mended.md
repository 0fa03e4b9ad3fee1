# A report stayed unread after its mode was mended

## Found by

Independent testing of the bank connectors.

## How it showed

The transport left a report that the gateway could not read. It was never read once it could be.

## Cause

A denied report was passed over until its size or time changed, and a change of mode changes neither.

## Fix

Only a report that was read and found unusable is passed over. Any other failure is tried again at each collection, and warned of
once.

## Cost

None.

## Test

`ReportsTest.aReportThatWasDeniedHoldsUpNoOtherAndIsReadOnceItMayBe`.
