# One frozen node stalled a cancellation for 30 s

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The payout was paid meanwhile. `reconcile` lost 15 s on every page.

## Cause

`InTurn` waited out the first node on each call.

## Fix

It starts with the node that answered last, and first gives it a second to answer `/health`. Sending the request itself
to a second node would leave a copy with the frozen one, which could apply a return after its undo.

## Cost

One more round trip for each call. `PayoutQueries` is a class, and no longer a record.

## Test

`InTurnTest`
