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

If the restore comes before the upgraded gateways have run, nothing knows that the file left. But no copy can keep a file's time of
change (`ctime`). So a waiting part of 0.2.0 whose time of change is over 5 s after it was made is left to a person.

## Still open

A volume that is put back to a snapshot in that gap gets those times back too. The directory and the ledger are then, bit for bit,
those of an ordinary upgrade in which the part has not left, so no gateway can send the one and hold back the other. Leaving every
part of 0.2.0 to a person would be safe, but would strand up to `gather_seconds` of payments at every upgrade under load.

## Cost

One ledger round for each such file, and one empty file in each new file's records. A part of 0.2.0 also needs a person if the
directory was moved or given another owner during the upgrade, or if its gateway's clock was over 5 s behind the share's.

## Test

`LeavingTest.aRestoredShareDoesNotSendAgainWhatLeftBeforeTheLedgerNamedFiles` and
`aShareThatIsRestoredBeforeAnUpgradedGatewayHasRunSendsNothingAgain`. `norDoesOneThatIsPutBackToASnapshot` is expected to fail.
