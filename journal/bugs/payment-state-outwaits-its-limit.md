# A payment's state took 45 s, and not 5

## Found by

Independent testing of the payment path.

## How it showed

A watch was frozen while the board was stalled.

## Cause

The wait for a seal was 20 tries, each with its own time-out.

## Fix

One timer bounds it.

## Cost

None.

## Test

`UnsureStatusTest.aLookUpWaitsFiveSecondsForASealHoweverSlowTheProofsAre`.
