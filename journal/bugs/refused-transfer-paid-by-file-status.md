# A transfer that was refused by name was paid by its file's status

## Found by

Independent testing of the bank connectors.

## How it showed

The bank refused transfers by name with `MS03`, `NARR`, `AM05` or `AM14`, and later reported the file settled. They read `paid`.

## Cause

A settlement of the file counted as much as one of the transfer, and only a final fault stood against it.

## Fix

The two settlements are now different words. That of the whole does not cover a transfer that a report has singled out, with any
status but an accepted or pending one. A report that refuses every transfer may be about a copy, and singles out none. If a report
counts more refusals than all reports name, no transfer is covered.

## Cost

Such transfers stay in doubt for a person.

## Test

`ReportsTest.aFilesSettlementPaysNoTransferThatWasRefusedByName`,
`aFilesSettlementPaysNothingUntilItIsKnownWhichTransferWasRefused`.
