# One unmounted share kept the gateways from starting

## Found by

Independent testing of the bank connectors.

## How it showed

A file bank's share was unmounted and the gateways were restarted. None came back, so no bank was paid.

## Cause

A missing folder was an error in the settings.

## Fix

The gateway starts with that bank down, creates nothing in the mount point, and names the directory in `status`. The bank goes on
once the share is back.

## Cost

A mistyped directory shows in `status` and the log, and no longer at the start.

## Test

`LeavingTest.aShareThatIsMountedLateIsNamedUntilThenAndNothingIsMadeInItsPlace`,
`PayrollTest.aMissingShareKeepsNoGatewayFromStarting`.
