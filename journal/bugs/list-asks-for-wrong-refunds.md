# The list for a person asked for refunds that were not owed, and left out wages paid twice

## Found by

Independent testing of the payment core, and of a record of clients' requests, on real processes.

## How it showed

| After | The list |
| --- | --- |
| a refund, and then the bank's report of the same return | asked for the refund again |
| a return that was undone | went on asking for it |
| a short outage of a shard | asked for one, though nothing had come back |
| the return of a payment with a hold, or with a recorded claw-back | lacked them |
| a payout was paid after its successor's successor | lacked the second payment |

## Cause

Two places each added reasons, one decision at a time, and none took any away. The book kept neither what a listing rested on, nor that a person had ended it.

## Fix

One review finds all linked decisions, and `Family` works out each one's excess from their outcomes. The book keeps that excess, encrypted, and a resumption marks it as settled. A decision is listed while it owes more than was settled.
It is also listed if a return is undone after its refund, since the worker then has too much. The check before `paid` (`LateTakings`) is gone: a follower that ends is reviewed like any other change.
Each change of a listing starts another review, so a stale one cannot last.

## Cost

Every follower that ends is reviewed, in lots of 256, and its `paid` event now comes before its listing. There is one new kind of stored command. Old commands give the same events, and only mark more decisions for review.

## Test

`ChangedOutcomesTest` and `RefModelTest`.
The tests on a simulated log failed before the fix, and the runs on real processes showed no bug after it.
