# A paid table was paid again after a script had read its ids as numbers

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

`731504982211457823` came back from jq or JavaScript as `731504982211457800`, and `0000000101` from pandas as `101.0`. Both were paid again. So were `12-ene` and `1,234,567`.

## Cause

A double keeps 16 or 17 digits, and only a spreadsheet's 15 were known. A number with decimals was tried with four leading zeros at most.

## Fix

If every long id of a table is written as a double, the numbers that give the same double are looked up (`Doubles`). So are the spellings of an id of 18 digits or more, in case they were paid first. Such a twin counts if the amount and the person agree. Where the look-ups would be too many, an id in the shortest spelling is refused.

Two forms are left, which honest ids have too often: a large table of doubles in full, like ids whose low bits are a counter, and the original of a double of 17 digits or fewer, like ids that end in a date. They are among [the changes that leave no trace](counted-long-ids-are-refused-as-paid.md#still-open).

## Cost

Up to 200,000 more look-ups for such a table, and 16 a row. A second payment of one amount to one person, under a long id so close to the first, must be sent as a JSON line.

## Test

`ResavedRowsTest.aPaidRowIsNotSentUnderAnotherSpelling`, `anIdWhoseOriginalCannotBeToldIsSentOnlyIfItIsLogged`, `anIdIsNotTakenForADoubleBesideOneThatIsNone`, `ofTooManyDoublesToLookUpOnlyThoseInFullAreSent`

**Since then** [one rule](../ids-in-tables.md) has replaced this tracing, and closed what it left open: a table brings no new id of such a form. The test is `TableIdCheckTest`.
