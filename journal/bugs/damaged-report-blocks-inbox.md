# One damaged report blocked the whole inbox

## Found by

Independent testing of the bank connectors.

## How it showed

A kept report was left empty, as by a power cut. The next report on its file stopped every collection, so other files' settlements
went unread.

## Cause

A collection ended at its first failure, and a report was filed without being synced.

## Fix

A failure now affects only its own report, and a report is synced before it is filed. A damaged report may have contradicted the
others, so its file's open payments stay in doubt, with a note. A damaged mark likewise holds up only its own waiting part.

## Cost

Two more syncs for each report.

## Test

`ReportsTest.aDamagedReportLeavesOnlyItsOwnFileInDoubt`, `LeavingTest.aDamagedMarkHoldsUpOnlyItsOwnPart`.
