# A look-up of a lane that does not exist halted a gateway

## Found by

Independent testing of the payment path.

## How it showed

The status turned fresh while the look-up was in hand, and the gateway exited.

## Cause

The path was parsed again in a callback, where its 404 was thrown on the loop.

## Fix

The slot is parsed once, and the lane is settled before anything else is asked.

## Cost

None.

## Test

`UnsureStatusTest.aLookUpOfAnAbsentLaneSurvivesTheStatusTurningFresh`.
