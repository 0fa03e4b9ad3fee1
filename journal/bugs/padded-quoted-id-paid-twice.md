# A paid table with quoted ids was paid again once it was indented

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

The bank paid `wk01-20` and `"wk01-20"`, and both runs exited 0.

## Cause

After a space, quotation marks are text, and the space was then stripped.

## Fix

`DecisionTable` refuses such an id, worker or ref. An earlier release may have paid the row with its marks, so `ResavedRows` also looks up the quoted form of each id.

## Cost

One more look-up for each row. A file that was paid with such ids is now refused, and gives `id_conflict` once it is mended.

## Test

`ResavedRowsTest.aSpaceBeforeAQuotedIdMakesNoNewId`
