# A paid table with numeric ids was paid again after a spreadsheet saved it

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

`731504982211457823` came back as `731504982211457000`, and `000101` as `101`. Both were paid again.

## Cause

Only accounts were checked for rounding, and only wrapped forms of an id were looked up.

## Fix

An id that may be rounded is refused, unless it is logged or another id shows that the column is text. An id of digits is looked up at every width up to 20 (`IdTwins`). Since `01` and `1` may be two payments, that twin counts only if it is for the same amount and worker or account, or cannot be read.

Still paid again: a row whose id lost its zeros and whose amount was changed too, and a rounded id in a table to which a longer id was added as text.

## Cost

Up to 19 more look-ups for a row with a numeric id. A table whose long ids all truly end in zeros must be sent as JSON lines.

## Test

`ResavedRowsTest.anIdThatMayBeRoundedIsSentOnlyIfItIsLoggedOrItsColumnIsText`, `aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId`, `noLookUpHasMoreIdsThanTheLogTakes`
