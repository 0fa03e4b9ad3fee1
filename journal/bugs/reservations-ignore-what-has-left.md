# Reservations did not tell what was executed from what was only wanted

## Found by

Independent testing of holds, of the payment core and of upgrades, on real processes.

## How it showed

A release's return was undone after another had reserved its part, and 120.00 then left a hold of 60.00. After a part return, or an upgrade, all waiting claw-backs were cancelled though some fitted, and an executed one that fitted was listed for a refund.

## Cause

A failed taker's part was forgotten, and was given back only if it fitted. Once the parts came to more than the source, each was judged against all the others.

## Fix

A failed taker keeps its place with a part of 0, and each later taker looks it up. So it counts from the moment that the ledger has it as paid. Putting it back only in the review of the undo would have left a gap of seconds.

Where the parts exceed the source, `Standings` counts what has left first, and then the rest in their order. One that fits only without an earlier one waits until that has been cancelled.

## Cost

A decision whose source has a hold or a failed taker takes one more look-up. No stored format changes.

## Test

`ChangedOutcomesTest`. `RefModelTest` runs seeded sequences of refs, reissues, returns, undos and resumptions against a model that only adds up what the bank did.
The tests on a simulated log failed before the fix, and the runs on real processes showed no bug after it.
