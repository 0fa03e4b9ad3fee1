# A slow clock sent an expired idempotency key again

## Found by

Reading the project's own records, and then independent testing on real processes.

## How it showed

A gateway whose calendar was two hours slow took an expired key for young, and the bank paid twice.

## Cause

A key's birth and age went by one gateway's calendar. A fast clock could also date a key into the future, or let a ruling through
early.

## Fix

Keys are dated by the median of the board's clocks, from the certified status. A resend or a ruling must pass by that and by the
gateway's own clock.

## Not taken

Comparing with the ledger's leader would only move the trust to another single clock.

## Cost

A gateway that has not seen the board move since it started sends nothing to a bank with keys.

## Test

`KeysTest.aGatewayWhoseClockIsSlowSendsNoExpiredKey`, `aGatewayWhoseClockIsFastDatesNoKeyIntoTheFuture`,
`aRulingAtAGatewayWhoseClockIsFastStillWaits`.
