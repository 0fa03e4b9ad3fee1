# A reopened payout with two attempts could not be ruled `executed`

## Found by

Independent testing of the bank connectors, on real processes. [An earlier fix](ruling-on-reopened-is-not-kept.md) had caused it.

## How it showed

The first attempt was freed after `AM04`. The second was accepted and then rejected, and the bank then accepted the first. Only the false ruling, `rejected`, was taken.

## Cause

The ruling was weighed against every attempt that had ever been accepted.

## Fix

One that has been rejected since is left out, unless that leaves none.

## Cost

None.

## Test

`LaterReportsTest.aRejectedSuccessorDoesNotStandAgainstARulingOnWhatWasAcceptedAfterAll`.
