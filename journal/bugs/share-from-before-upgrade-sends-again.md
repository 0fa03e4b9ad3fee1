# A transfer that left under 0.2.0 left again when the share was restored after the upgrade

## Found by

Independent testing of the operator's tools, on real processes.

## How it showed

A snapshot caught a transfer in `waiting`. It left, the deployment was upgraded, and the snapshot was put back. It left again under
a new message id.

## Cause

The ledger had no file's name for what 0.2.0 had sent, which is also how it says that a transfer has never left.

## Fix

A gateway that is asked about an unsettled transfer in a joined file of 0.2.0 has the ledger name that file. A new ledger leader has
each such transfer asked about within seconds.

## Not taken

Leaving every part of 0.2.0 to a person would close that gap too, but would stop the payments that are waiting at any ordinary
upgrade.

## Cost

One ledger round for each such file, and one empty file in each new file's records. A restore before the upgraded gateways have run
once is still not noticed, since nothing then knows that the file left.

## Test

`LeavingTest.aRestoredShareDoesNotSendAgainWhatLeftBeforeTheLedgerNamedFiles`.
