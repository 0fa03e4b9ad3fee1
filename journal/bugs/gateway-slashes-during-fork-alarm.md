# A gateway had an honest operator slashed during a fork alarm

## Found by

Independent testing of the board and its forks.

## How it showed

Given a true receipt that the second history lacked, a gateway filed it as evidence there and answered `outside_window`.

## Cause

Only the paths that pay looked at the alarm.

## Fix

Under the alarm every receipt is answered `stale_status`, and no evidence is filed.

## Cost

Cancellations, and repeats of paid receipts, also wait for the alarm to be cleared. 

## Test

`UnsureStatusTest.nothingIsJudgedOrFiledDuringAForkAlarm`.
