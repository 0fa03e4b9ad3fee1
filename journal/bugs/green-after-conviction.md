# A conviction that came while the page loaded was missed

## Found by

Independent testing of the worker's page.

## How it showed

With one watch frozen, loading took seconds, and the page turned green after the board had convicted.

## Cause

Convictions were read only as far as the certificates in hand counted them, and all of those were from before the entries were fetched.

## Fix

The page and the command ask the board for newer convictions last of all. If the board is silent by then, the verdict stands for the certified moment that it names. `web/test/moments.json` was made anew, since its statements now read those convictions too.

## Cost

One more call to the board for each statement.

## Test

`OneMomentTest.aConvictionThatComesWhileTheEntriesAreFetchedIsRead`; `crooked.test.ts`: "a conviction that comes while the page loads".
