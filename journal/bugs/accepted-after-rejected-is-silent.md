# Nobody heard when a file bank accepted a transfer that had been called unpaid

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

`ACSP` or `ACWC` came after a rejection or a ruling. The payout stayed `rejected`, or had left again, and there was no note. Some
banks never say more than `ACSP`.

## Cause

Only a settlement counted as a contradiction.

## Fix

An acceptance of that transfer, or of a file from which it was not singled out, now leaves a note in `attention`.

## Cost

An acceptance that is delivered after its own rejection leaves a needless note. The payout reads `rejected` until the bank settles
it, since the ledger cannot put an ended payment back in doubt.

## Test

`LaterReportsTest.aPersonHearsOfAnyWordAgainstAnOutcome` and `aPersonHearsOfAnyWordAgainstARuling`.
