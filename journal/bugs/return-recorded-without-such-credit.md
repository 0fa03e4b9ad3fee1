# Whole returns were recorded that the statement had not booked

## Found by

Independent testing of the clients and connectors.

## How it showed

They came from the instructed amount under a small credit, from a minus in a credit column, and from a row that said
"Recall".

## Cause

All three counted as money coming in.

## Fix

[Only the bank's code records](recalled-duplicate-recorded-as-return.md), so no CSV row does, and no list of words had
to grow. Nor does a credit whose entry does not add up, or whose amount is known only in another currency.

## Cost

A person confirms returns to an account in another currency.

## Test

`ReconciliationTest.anAmountThatWasNotBookedAsComingInIsNeitherRecordedNorOffered`
