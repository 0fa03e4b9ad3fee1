# Transfers left from another bank's funding account

## Found by

Independent testing of the bank connectors.

## How it showed

Two banks were given one directory. Each joined the other's waiting transfers into its own files, under its own payer.

## Cause

Nothing tied a directory, or a waiting part, to a bank.

## Fix

The first bank to use a directory marks it with its name and deployment (`Share`). Any other is down, reads and writes nothing
there, and is named in `status`. The ledger also names a file only for attempts of the bank that asks, which covers parts left
from before the mark.

## Cost

Two banks that shared a directory need one each.

## Test

`LeavingTest.aSecondBankIsRefusedTheDirectoryAndTouchesNothingInIt`.
