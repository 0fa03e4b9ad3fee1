# A leader with a stalled disk stopped its shard

**Found by** independent testing with disk faults.

**How it showed.** Nothing was paid for 40 s, and every replica said that it was ready.

**Cause.** The same as in a lane.

**Fix.** See [stalled-disk-slashes-the-operator](stalled-disk-slashes-the-operator.md).

**Cost.** None more.

**Test.** `FitnessTest.aQuietLeaderWhoseDiskStallsHandsOver`.
