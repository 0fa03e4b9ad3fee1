# A gateway that had just started could have an honest operator slashed during a fork alarm

## Found by

Reading, when [the same fault in a running gateway](gateway-slashes-during-fork-alarm.md) was mended. A test then showed it.

## How it showed

The gateway heard the board before any watch, and filed a true receipt of the other history as evidence.

## Cause

That no watch had told of a fork was taken to mean that there was none.

## Fix

A gateway accuses nobody until one pinned watch has answered it and each has been tried. Such a receipt gets `stale_status`
meanwhile, and evidence of two receipts for a slot is kept until then.

## Cost

A gateway that has never reached a watch files no evidence. A frozen watch delays a new gateway's first evidence by one time-out.

## Test

`UnsureStatusTest.aGatewayThatHasJustStartedAccusesNobodyBeforeAWatchHasAnswered`.
