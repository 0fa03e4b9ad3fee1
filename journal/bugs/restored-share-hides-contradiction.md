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

The comparisons first waited in memory, 200,000 at most, so a gateway's death or a full queue skipped some. Now a report gets an entry in `records/unchecked` before it is filed. Any gateway
works on it once the report has left the inbox, and it goes only when the ledger has answered about all of it. The entry holds how many reports the file had, and not their words, so
it also covers two gateways that file reports at once. A note's name comes from its transfers, so two gateways leave one.

## Cost

One read of the ledger a second while reports come. One more synced file for each report.

## Test

`LeavingTest.aReportThatReversesOneThatARestoreHasLostIsNoted`, `aContradictionIsNotedThoughTheGatewayThatFiledItDies` and the one after it.
