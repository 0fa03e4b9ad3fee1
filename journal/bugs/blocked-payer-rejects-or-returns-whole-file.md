# A blocked payer's account rejected, or returned, a whole file

## Found by

Independent testing of the clients and connectors.

## How it showed

A report gave `AC06` for every transfer, and no status for the file. A new file was rejected for good, and a settled one became
`returned`.

## Cause

The rule that such a code means the payer's account applied only if the report also rejected the file or batch. Both statuses are
optional.

## Fix

It now applies when a report rejects as many transfers as the file has. A code that may mean either account undoes a settlement
only if it is given for one transfer among others.

## Cost

A true return with `AC06` or `AG01`, of a file's only transfer or of several, leaves a note and stays `paid` until a person or
`reconcile` records it.

## Test

`ReportsTest.aBlockedAccountIsThePayersIfNoTransferOfTheFileGetsThrough`, `aBlockedAccountThatMayBeThePayersUndoesNoSettlement`.
