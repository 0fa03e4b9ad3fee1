# A bank's code in another letter case was a final rejection

## Found by

Independent testing of the connectors, by reading.

## How it showed

An HTTP bank that refused a duplicate with `am05` had the payout `rejected`, which invites paying anew. So had `am04`, for an empty
account.

## Cause

The table of codes was matched exactly, and in the HTTP protocols an unknown code is the payment's own fault. Only the file adapter
put codes in capitals.

## Fix

`Fault` ignores letter case and outer spaces, for every adapter.

## Cost

None.

## Test

`WhoseFaultTest.aCodeMeansTheSameInAnyLetterCase`.
