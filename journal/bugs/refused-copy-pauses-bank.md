# A refused copy of a settled file paused its bank with an empty note

## Found by

Independent testing of the connectors, by reading. A test then showed it.

## How it showed

A fault of the payer was reported for transfers that were already settled. The bank was paused by a note that listed nothing to
free.

## Cause

The refusal paused the bank before it was asked whether the transfer could still be freed.

## Fix

A refusal of what is settled leaves only its note in `attention`. If the account is really short, the next file shows that.

## Cost

None.

## Test

`LaterReportsTest.aCopyThatMeetsABlockedPayerNeitherReturnsASettledFileNorPausesTheBank`.
