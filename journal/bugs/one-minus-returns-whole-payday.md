# A negative balance made an unsigned list of payments read as returns

## Found by

Independent testing of payout files, statements and the client.

## How it showed

Five payments were recorded as returned. After an earlier change they were no longer recorded, but still read as
credits.

## Cause

One minus anywhere made every other amount a credit, and a credit was recorded.

## Fix

A CSV file never records; see [the rule](recalled-duplicate-recorded-as-return.md). A balance's sign says nothing of the
rows.

## Cost

A person confirms returns in CSV files.

## Test

`ReconciliationTest.aNegativeBalanceDoesNotTurnAListOfPaymentsIntoCredits`,
`ReconciliationTest.aTableRecordsNothingAndOffersOnlyAnAmountThatCameIn`
