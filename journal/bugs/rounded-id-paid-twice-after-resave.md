# A paid table with numeric ids was paid again after a spreadsheet saved it

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

`731504982211457823` came back as `731504982211457000`, and `000101` as `101`. Both were paid again.

## Cause

Only accounts were checked for rounding, and only wrapped forms of an id were looked up.

## Fix

An id that may be rounded is refused, unless it is logged or another id shows that the column is text. In a column of
text, every number that it may have been is looked up (`LongNumbers`), since cells differ in format. So is what a long id
rounds to, in case the rounded file was paid first. An id of digits is looked up at every width up to 20 (`IdTwins`).

Such a twin counts if it is for the same worker or account, or cannot be read. A twin with a row of its own in the table
is another payment, unless the amounts agree too, and so is [the rounded twin of a whole id](worker-and-date-ids-refused-as-paid.md). Ids that count up from row to row [are not rounded](counted-long-ids-are-refused-as-paid.md).

The first fix left two holes. It believed a whole column for one long id, and it let a changed amount clear a twin,
though a file is mostly opened in order to change it.

## Cost

Up to 19 more look-ups for a row with a numeric id, and about 9,000 for a round id of 18 digits. These must be sent as
JSON lines: round ids in a table that has no other long id, or whose round ids have over 200,000 originals and 15 a row; and a
second payment to one person under an id such as `1` after `01`, which nothing tells from an edited row.

## Test

`ResavedRowsTest.anIdThatMayBeRoundedIsSentOnlyIfItIsLoggedOrItsColumnIsText`, `aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId`, `noLookUpHasMoreIdsThanTheLogTakes`, `norIsARoundedOneBesideALongIdThatWasKeptAsText`, `norIsTheOriginalOfARowThatWasPaidRounded`, `idsThatAreAlikeArePaidIfTheyAreOtherPeoplesOrTheTableHasBoth`

**Since then** [one rule](../ids-in-tables.md) has replaced this tracing, and closed what it left open: a table brings no new id of such a form. The test is `TableIdCheckTest`.
