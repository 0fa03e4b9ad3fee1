# Dates such as 20270107 were ignored under a Dutch or German heading

## Found by

A reading of the code, during independent testing of bank statements.

## How it showed

A statement with such dates under `Transactiedatum` had no days of its own, so a lost last day could pass.

## Cause

A plain number is a date only under a heading for dates, and only `date` was known as an ending.

## Fix

So is `datum`. Under other unknown headings, such a number is still not read.

## Test

`ReconciliationTest.aDateWithNoPunctuationIsReadUnderAHeadingForDates`

## Since

A heading that the manual does not list needs a [confirmed profile](../statement-profiles.md), which names the column of dates. See `ProfileTest.packedDatesUnderAnUnknownHeadingGiveTheTablesDays`.
