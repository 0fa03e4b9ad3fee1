# Of two decisions with one id, the later won if the earlier waited for its `ref`

## Found by

Independent testing of the clients, by reading. A test then showed it.

## How it showed

In one request to `/v1/decisions`, the first got `retry` and the second the receipt. Sent again, the first was refused.

## Cause

Each decision was judged alone before the lane saw any. The command line had [been mended](later-line-wins-after-outage.md), but not
the route.

## Fix

A later decision with the id of one that is told to retry gets the same answer.

## Cost

None.

## Test

`FollowingRefsTest.aLaterDecisionDoesNotTakeTheIdOfOneThatWaitsForItsRef`.
