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

If the restore comes before the upgraded gateways have run, nothing knows that the file left. So every part that 0.2.0 left in
`waiting` is now left to a person, and the upgrade's steps let that folder empty once the log is paused.

## A fix that fell short

A part was at first held back only if its time of change (`ctime`), which no copy can keep, was later than its making. A snapshot of
the volume puts that time back too, and the directory is then bit for bit that of an upgrade in which the part has not left.

## Cost

One ledger round for each such file, and one empty file in each new file's records. The upgrade's pause is up to `gather_seconds`
longer. If that wait is left out, the payments in `waiting` are in doubt until a person moves their files to `outbox`.

## Test

`LeavingTest.aRestoredShareDoesNotSendAgainWhatLeftBeforeTheLedgerNamedFiles`,
`aShareThatIsRestoredBeforeAnUpgradedGatewayHasRunSendsNothingAgain` and `norDoesOneThatIsPutBackToASnapshot`.
`aPartThatTheLastReleaseLeftWaitingIsInDoubtUntilAPersonHasSentIt` replaces the test that such a part is sent unasked.
