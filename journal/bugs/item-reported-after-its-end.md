# The client reported an item after it had ended

## Found by

A load test.

## How it showed

The load generator threw a `NullPointerException` in `PayoutTrip.delayed`, as a request was given up.

## Cause

A streamed part named another leader. Following that leader gave up the very request that was being read, and queued
its items again. The part then ended them too, so they were sent and reported once more.

An item was also cleared from its request only after its caller had heard of it. If the caller threw, the item was
reported again when the request ended.

## Fix

A part is read before its leader is followed, and an item is cleared before its caller hears of it.

## Cost

None.

## Test

`EndingOnceTest`.

Independent testing of the client found the same fault in 0.3.0, as a call that never ended or ended early. It also failed
the simulator's seeds 910010 with `--freezes`, 910068 with `--lanes` and 910044 with `--rivals`.
