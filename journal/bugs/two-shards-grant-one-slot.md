# Two shards granted one slot

## Found by

Independent testing of the payment path.

## How it showed

A gateway and the old shard lost the board while a shard was added. Receipts that the new shard had paid or cancelled were paid
again there.

## Cause

Once a receipt had been compared with its seal, the gateway no longer asked whether its status showed the window. It then claimed
by a shard map that was too old.

## Fix

The status must show the window, whatever else is known. Nothing is presented to a shard, not even a question, unless the map is
final for that slot.

## Cost

A gateway without the board pays no newer window.

## Test

`UnsureStatusTest.aSealedReceiptIsNeitherPaidNorCancelledUntilAStatusShowsItsWindow`.
