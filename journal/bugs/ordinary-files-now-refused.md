# Ordinary files were refused

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

A statement with no signs was `unreadable` if it had times, balances, serial numbers, BICs or a split reference. Dates with a
weekday or a German month were not read, and a `Mandate` column was taken for dates. A reason with two lines and many commas
refused a whole payout file.

## Cause

Earlier fixes were too broad. Any unexplained cell might mark a return, and any quoted line with enough separators was a
swallowed row.

## Fix

A time, a number of five or more digits, and a BIC under its heading mark nothing. Nor does a running balance, unless its
steps show a credit. A swallowed row must hold a row's values. Dates may have an English weekday, a zone, and a month in any
of the four languages of the headings.

It was proposed that no cell without letters should count. But a short number may be a bank's code for a return, which an
existing test holds.

## Cost

A statement with no signs and with ids that have letters still needs a `direction` column.

## Test

`DecisionTableTest.aReasonMayHaveLinesWithManyCommas`, and in `ReconciliationTest`:
`aListWithNoSignsIsConfirmedUnaskedOnlyIfNoCellCanMarkAReturn`, `aDateIsReadAsBanksWriteIt`, `aMandateIsNoDate` and
`aDescriptionMayHaveLinesWithManyCommas`
