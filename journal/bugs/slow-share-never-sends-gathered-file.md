# On a slow share, a full gathered file never left

## Found by

Independent testing of the bank connectors.

## How it showed

With 6 ms for a sync, joining 1,000 parts took over 5 s. The file was withdrawn for being late, again and again.

## Cause

A join had the time limit of a hand-over, though no grant runs out while it works.

## Fix

A join has no limit. It works for half a second at a time, so that the bank's other tasks go on, and touches its draft each time
(`Joining`). Other gateways leave `waiting` alone while a draft is being touched.

## Cost

None.

## Test

`LeavingTest.aSlowJoinGoesOnInSlicesAndAFastClockDoesNotWithdrawIt`.
