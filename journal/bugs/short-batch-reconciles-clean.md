# A batch that debited less than its transfers reconciled clean

## Found by

Independent testing of payout files, statements and the client.

## How it showed

An entry listed three transfers and booked two. The exit code was 0.

## Cause

The shortfall was taken for funding.

## Fix

An unexplained rest is `unbacked` in either direction. No transfer of such an entry records a return or settles a doubt.

## Cost

A camt file is parsed twice.

## Test

`ReconciliationTest.aBatchThatFallsShortIsUnbackedAndChangesNoOutcome`
