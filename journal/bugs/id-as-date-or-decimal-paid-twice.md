# A paid table was paid again after its ids became dates, lost decimals or were misread

## Found by

Independent testing of the clients and the bank connectors, which wrote the ids as a spreadsheet would.

## How it showed

`202701.10` and `202701.1` were both paid. So were `1-12` and `12-Jan`, `+4915112345678` without its plus, `müller` and `mÃ¼ller`, and `#1001` and `##1001`.

## Cause

`IdTwins` knew only whole numbers, and took off an id's own mark together with a comment's.

## Fix

Where the original can be worked out it is looked up, [as other zeros are](rounded-id-paid-twice-after-resave.md): each number of marks, a plus, decimals, an
exponent, a date that starts with its year, and Windows-1252 either way. Where it cannot, an id that is not logged is refused (`DamagedIds`): a date, a time, or a `?` for a letter.

A table in which an id was changed in some other way is a new table. Only the id says that two rows are one payment, since a worker may earn the same amount twice. That is [a known issue](counted-long-ids-are-refused-as-paid.md#still-open).

## Cost

About ten more look-ups for a numeric id. An id that is truly such a date, or has a `?`, must be sent as a JSON line.

## Test

`ResavedRowsTest.aPaidRowIsNotSentUnderAnotherSpelling`, `anIdWhoseOriginalCannotBeToldIsSentOnlyIfItIsLogged`, `anIdThatOnlyHoldsADateIsSent`

**Since then** [one rule](../ids-in-tables.md) has replaced this tracing, and closed what it left open: a table brings no new id of such a form. The test is `TableIdCheckTest`.
