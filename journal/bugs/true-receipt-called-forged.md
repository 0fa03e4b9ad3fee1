# A true receipt was called forged after a change of keys

## Found by

Independent testing of the worker's page.

## How it showed

After `key rotate`, the page with no statement open said that the operator had not signed a new receipt. A statement from before the change did the same.

## Cause

Without a status that knew the new key, the page took the last one that it knew.

## Fix

A signature that fails is called false only under a status that shows its window sealed, or one just fetched. Otherwise the page says that the receipt is not checked yet, and asks the board.

## Cost

None.

## Test

`pages.test.ts`: "a receipt under a newer key than the page knows".
