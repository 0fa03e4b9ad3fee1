# A paid row that was commented out was paid again

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

`pay1` was paid, and then `#pay1`.

## Cause

CSV has no comments, so the mark made a new id.

## Fix

`IdTwins` also gives an id without its leading punctuation, and with a `#`. They count as [other zeros do](rounded-id-paid-twice-after-resave.md). Ids such as `#1001` are ordinary, so a marked row that was never paid is still paid, once.

## Cost

One or two more look-ups for each row.

## Test

`ResavedRowsTest.aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId`
