# An added lane went on paying after a `pause` that had succeeded

**Found by** independent testing of growth.

**How it showed.** After the pause, the added lane had three open windows, and 11 of 20 new payouts were paid.

**Cause.** The same as in [pause-misses-added-lane](pause-misses-added-lane.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `AddedLanesTest.aNodeThatMissedTheStepPausesAndResumesEveryLane`.
