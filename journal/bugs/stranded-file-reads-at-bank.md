# A file that never left read `at_bank`

## Found by

The project's own records admitted it, and independent testing reproduced it.

## How it showed

A gateway died between releasing a file and moving it, or a part was overdue in `waiting`. The payouts read `at_bank`, and only a
gateway's log told.

## Cause

Any released file counted as pending.

## Fix

Files that no gateway will send are listed in the directory (`StuckFiles`). Every gateway then calls their payments in doubt, so
that they reach the list for a person, and `status` names the file until it is moved or deleted.

## Cost

None.

## Test

`LeavingTest.aFileThatMissedTheOutboxIsInDoubtUntilAPersonHasMovedIt`, `anOverduePartIsInDoubtAtEveryGateway`.
