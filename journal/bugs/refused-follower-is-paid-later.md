# A decision that was refused for its `ref` could still be paid

## Found by

Independent testing of the core saw a refused id with a slot, and read the rest.

## How it showed

A claw-back was refused because its payment read `returned`. The return was undone, and a copy of the same request was logged and
executed.

## Cause

The refusal was written nowhere, and rested on an outcome that can change.

## Fix

Such a refusal is given only once the id is barred in its lane. If a copy has won that race, or the bar is slow, the answer is
`retry`. A refusal for another bank, account or currency can never change, so it bars nothing, and the corrected decision may keep
its id.

## Cost

One entry in the lane's log for each such request, whose answer waits up to 3 s for it. The refused id cannot be used again.

## Test

`FollowingRefsTest.aRefusalStandsThoughTheOutcomeThatItRestedOnIsOverturned`.
