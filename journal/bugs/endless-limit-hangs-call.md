# A call with an endless time limit never ended

## Found by

Independent testing of payout files, statements and the client.

## How it showed

With `ChronoUnit.FOREVER`, nothing was sent and the future never completed.

## Cause

The limit overflowed on the client's own thread.

## Fix

`Patience.deadline` clamps it, for every call of the client that takes a limit.

## Cost

None.

## Test

`TallywayClientTest.aCallWithAnEndlessLimitIsSent`
