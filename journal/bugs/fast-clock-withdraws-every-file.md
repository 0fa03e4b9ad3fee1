# A gateway with a fast clock withdrew every other's file

## Found by

Independent testing of the bank connectors.

## How it showed

One gateway's clock was two hours fast. It took each file that the other was joining for abandoned, and each waiting part for too
old to send.

## Cause

Ages were one gateway's time less another's.

## Fix

Every age goes by the time that the share gives to a write (`ShareClock`). A gateway's own clock only dates its files.

## Cost

One unsynced write for each reading.

## Test

`LeavingTest.aSlowJoinGoesOnInSlicesAndAFastClockDoesNotWithdrawIt`.
