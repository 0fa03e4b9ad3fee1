# A paid slot of a new lane read 404

## Found by

Independent testing of the ways to grow a cluster.

## How it showed

A gateway lost the board just before a lane was added, and said that the lane did not exist.

## Cause

A status under 15 s old was taken as proof.

## Fix

A lane is absent only by a status that was read after the question. Otherwise the answer is 503.

## Cost

None.

## Test

`UnsureStatusTest.onlyTheBoardsPresentWordMakesALaneAbsent`.
