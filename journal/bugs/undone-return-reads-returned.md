# A return that was undone read `returned` again

## Found by

Independent testing of the payment path.

## How it showed

With the gateways out of reach, a look-up gave the book's old word.

## Cause

The book was never told of an undo. An earlier change mended that, but the book still lags the ledger by seconds, and for as long
as no gateway answers.

## Fix

Without the ledger, a booked return reads `unknown`.

## Cost

A true return also reads `unknown` meanwhile.

## Test

`FeedTest.withoutTheLedgerNoPayoutReadsReturnedSinceThatMayHaveBeenUndone`.
