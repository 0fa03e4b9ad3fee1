# Nobody heard when a file bank took back part of a settled file

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

After `ACSC` for the file came `CANC` for a transfer or the file, a duplicate's code for one transfer among others, or a count of
refusals. All stayed `paid`, with no note. In the other order the same reports left a doubt.

## Cause

Those words kept a settlement from covering a transfer, but only a rejection counted as a contradiction.

## Fix

They leave a note too. A duplicate's code still leaves none if nothing in its report is accepted, since a second copy of the file
draws that.

## Cost

The payout stays `paid` until a person records the return.

## Test

`LaterReportsTest.aPersonHearsOfAnyWordAgainstAnOutcome`.
