# Evidence saved while the board was down verified as clean

## Found by

Independent testing of the worker's page.

## How it showed

The page said that it could not read the convictions, and `verify` called its file complete.

## Cause

The file listed no conviction, and nothing compared that with the certificate's count.

## Fix

It was mended with the change that made a statement speak of one certified moment: a statement holds every conviction that its certificates count, or is not complete.

## Cost

None.

## Test

`OneMomentTest.convictionsThatCannotBeReadDoNotCountAsNone`. `moments.test.ts` holds the page to the same verdicts.
