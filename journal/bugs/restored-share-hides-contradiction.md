# After a restore, a file bank's word against an outcome is filed in silence (open)

## Found by

Independent testing of the recent fixes to payments, on real processes.

## How it showed

The share went back to before a file's first report. The bank then settled a transfer that it had rejected, and sent back one that
it had settled. They still read `rejected` and `paid`, with no note.

## Cause

A new report is compared only with the reports and rulings in `records`, and nobody asks again about a final outcome.

## Fix

Not made yet. Each first final word on a transfer should go into a backlog, and be compared in batches with the ledger's outcome
once that is final. `Register` cannot ask for outcomes so far.

## What was weighed

Asking the ledger before each report is filed needs no new call. But it holds the bank's one worker for a ledger round for each
report, and some banks send one for each transfer. Nor does that answer tell a report that agrees from one that does not.

## Cost

None.

## Test

`LeavingTest.aReportThatReversesOneThatARestoreHasLostIsNoted`, which is expected to fail.
