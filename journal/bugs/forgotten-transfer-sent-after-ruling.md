# A transfer that a rollback had forgotten was freed, and left twice

## Found by

Independent testing of the bank connectors.

## How it showed

The ledger was restored while a transfer lay in `waiting`. A person truly ruled it `not_executed`, and the next file held the old
attempt and the new one.

## Cause

No rail was asked about a forgotten attempt, and what lay in `waiting` was sent whatever the ledger said.

## Fix

An attempt that the ledger does not hold, or that a rollback has barred, is not sent. A ruling on a forgotten attempt goes to
every rail of its gateway, and a file bank weighs it against each attempt that its records have for that reference. It declines
`executed` for one that never left, since that is no longer sent. See
[restored-share-sends-paid-transfer-again](restored-share-sends-paid-transfer-again.md).

## Cost

Transfers that wait during a rollback need a ruling before they are sent. Such rulings wait while any file bank's share is
missing.

## Test

`LeavingTest.aTransferThatTheLedgerHasForgottenIsNotSentAndCanThenBeFreed`, `aForgottenTransferThatWentInAFileIsNotFreed`,
`DoubtsTest.everyRailIsAskedBeforeARulingOnAForgottenAttempt`.
