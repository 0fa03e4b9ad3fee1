# A report that contradicted a ruling was ignored

## Found by

Independent testing of the bank connectors.

## How it showed

A payment was ruled executed and then rejected by the bank, and another the other way round. Neither outcome changed, and there
was no note.

## Cause

`Disputes` compared reports only with reports.

## Fix

A ruling is kept in `records` before it is recorded, and is compared with each new report. The ruling then reads the reports once
more, and a report is compared again once it is filed, so neither can slip past the other. A gateway that lacks the directory
declines a ruling on a transfer that went in a file, unless it overrules the bank.

## Cost

One more directory entry and sync for each ruling. Rulings from before the upgrade were not kept.

## Test

`ReportsTest.aReportThatContradictsARulingIsActedOn`, `aRulingOnAForgottenAttemptCanBeContradictedToo`,
`DoubtsTest.aGatewayWithoutTheBanksDirectoryLeavesARulingOnAFileToAnother`.
