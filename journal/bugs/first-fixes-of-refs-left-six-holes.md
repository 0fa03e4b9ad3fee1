# The first fixes of refs and refunds left six holes

## Found by

Independent testing of [those](claw-backs-pass-their-payment.md) [fixes](list-asks-for-wrong-refunds.md), on real processes.

## How it showed

1. After an upgrade from 0.3.0, 120.00 left a hold of 60.00, and 200.00 was clawed back of 100.00.
2. A claw-back that was resumed under 0.3.0 was never listed again, though more came back.
3. A refund that had been made was asked for again, under another claw-back's id.
4. A resumed claw-back with no receipt yet got an earlier, sound one cancelled.
5. A wage that was paid twice, and resumed while most of it was back, stayed off the list when that part was undone.
6. A claw-back of 1.00 GBP used up a whole payment of 1,000.00 EUR.

## Cause

The first three had been foreseen, and wrongly accepted as costs.

1. Release 0.3.0 had kept no part for those followers.
2. It had kept no amount for a resumption.
3. A taker that is paid after all moves to the end, and so took the blame from the one that was settled.
4. Every decision that was logged for its receipt counted as out of reach.
5. The grounds had the other payouts' ids, and not their amounts.
6. Another currency took the whole source at every step of a chain.

## Fix

1. A lane marks where older releases' decisions end (`OlderSlots`). Each such source is searched once for all its followers, before anything more may take from it. The mark first went as a reservation, which made a new lane take a tenure and start late, so it has a command of its own.
2. Such a resumption stands only if it is later than the last change to the outcomes that it rested on.
3. An excess is put down first to those that were settled.
4. The lane is asked whether the receipt was given.
5. The grounds have the sum that the worker kept.
6. It takes the hold that was exchanged.

## Cost

The first new follower of an old decision reads its account's old entries. Each claw-back in another currency counts as the whole hold.

## Test

`ChangedOutcomesTest` and `FirstReceiptsTest`.
