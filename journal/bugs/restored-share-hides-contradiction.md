# After a restore, a file bank's word against an outcome was filed in silence

## Found by

Independent testing of the recent fixes to payments, on real processes.

## How it showed

The share went back to before a file's first report. The bank then settled a transfer that it had rejected, and sent back one that
it had settled. They still read `rejected` and `paid`, with no note.

## Cause

A new report was compared only with the reports and rulings in `records`, and nobody asks again about a final outcome.

## Fix

Each outcome that a report gives is also compared with the ledger's, in batches (`OutcomeCheck`). A difference leaves a note, and a
settlement makes the payment `paid`. A rejection returns nothing, since it may be the older word delivered again.

## Cost

One read of the ledger a second while reports come. The comparisons wait in memory, 200,000 at most, so a gateway that dies just
after filing a report skips that report's.

## Test

`LeavingTest.aReportThatReversesOneThatARestoreHasLostIsNoted`.
