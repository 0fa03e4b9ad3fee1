# A gateway with another directory freed a transfer that had left

## Found by

Independent testing of the bank connectors.

## How it showed

Two gateways had different directories for one bank. The second took `not_executed` for a transfer that the first had sent, and
sent it again.

## Cause

A directory with no record of an attempt was taken to speak for the bank's only directory.

## Fix

A ruling that frees or rejects first bars the attempt from every file, in the ledger. If the ledger already names a file that this
directory does not know, the ruling is declined, unless it is `rejected` and overrules the bank. If the bar wins, the other
directory can no longer send the transfer. See
[restored-share-sends-paid-transfer-again](restored-share-sends-paid-transfer-again.md).

Such settings are also refused. Each directory gets a random id, which its gateways give the ledger when they enrol, together with
the paying account. While two running gateways differ, neither claims that bank's payments (`Setups`).

## What was not done, and why

The proposed fix put a random id of the directory in the rail's name. A stale copy keeps that id, directories already in use would
all have had to keep the old name, and a rail's mark has only 16 bits.

## Cost

After `records` is lost, a transfer that went in a file can no longer be freed under its own id. It is ruled `rejected` and issued
anew. Files that left before the upgrade have no name in the ledger.

## Test

`LeavingTest.anotherDirectoryFreesNothingThatHasLeft`, `whatAnotherDirectoryHasFreedLeavesNeitherAloneNorWithOthers`,
`EnrolmentsTest.gatewaysThatHaveABankSetUpDifferentlyPayNothingThereUntilOneIsGone`.
