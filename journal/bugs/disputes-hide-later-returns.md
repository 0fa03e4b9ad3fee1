# Returns that had to wait hid all later ones

## Found by

Independent testing of the bank connectors.

## How it showed

600 transfers were in doubt with a return that the ledger could not take yet. Later returns still read `paid`.

## Cause

The gateway told the ledger of the same first 200 each time.

## Fix

`Backlog` goes through them in turn, from a cursor. None is dropped for being early.

## Cost

None.

## Test

`ReportsTest.returnsThatTheLedgerCannotTakeYetHideNoOthers`.
