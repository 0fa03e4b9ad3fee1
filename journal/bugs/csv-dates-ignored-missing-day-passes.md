# A CSV statement that lacked a whole day passed

## Found by

Independent testing of payout files, statements and the client.

## How it showed

It ran to today, lacked today's payments, and exited with 0.

## Cause

Its period came only from the payments that it listed.

## Fix

`TableDates` reads the first column of dates, balances included. It keeps each form that fits every row, and drops those
that lie far from the statement's own payments. Unless one period is left, the command asks for `--from` and `--to`.

## Cost

Dates with no year need those options.

## Test

`ReconciliationTest.aTablesDatesAndBalancesGiveItsDays`
