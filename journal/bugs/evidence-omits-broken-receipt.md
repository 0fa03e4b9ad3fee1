# Saved evidence left out a broken receipt

## Found by

Independent testing of the worker's page.

## How it showed

The page was red over a pasted receipt that was not sealed, and `verify` called its file complete.

## Cause

The file had no place for the receipt.

## Fix

It was mended with format version 3, which has `broken_receipts`. `verify` checks each against the sealed entries and reports it. The receipt is the holder's own evidence and no certificate counts it, so a copy without it is still a true list of what was sealed. A demand turns it into a conviction, which cannot be dropped.

## Cost

None.

## Test

`crooked.test.ts`: "a voided receipt changes the verdict".
