# A paid row read `refused` after its line endings changed

## Found by

Independent testing of payout files, statements and the client.

## How it showed

A reason with two lines became another decision. Its `id_conflict` did not say that the id was paid.

## Cause

The refusal had no outcome, and the manual read it as "nothing was paid".

## Fix

`Conflicts` looks the id up, and adds its outcome and reference, but no receipt. Normalising line endings would have
turned rows that were paid with CR LF into conflicts.

## Cost

One look-up for each conflict.

## Test

`PayoutsTest.aPaidRowThatWasSavedWithOtherLineEndingsSaysThatItsIdWasPaid`
