# A long file stopped giving way to cash-outs

**Found by** [the real day](../real-day.md).

**How it showed.** With no fault, 6,000 cash-outs a second waited up to 64 s, while the file beside them went on at 10,000 a second. Profilers were attached late in that run, but waits of 38 s began before that.

**Cause.** It was found by reading. Bulk work shrinks when cash-outs wait over twice their shortest time of the last 10 s. A file that has lasted longer has lengthened that shortest time too, so the limit crept up with it. The room for the distance between sites, 1,200 payouts, could not be cut at all.

Meanwhile the work had spread to 58 gateways. A busy gateway answers a few milliseconds later than an idle one, and so passed for a distant one.

**Fix.** A wait of over 100 ms and two round trips between sites is late whatever came before, and can take the room for distance. A gateway that was near stays so until it is 20 ms further than the nearest.

With both, the same run's longest wait was 0.64 s and the file went at 17,400 a second. That is one run each, and the two changes were not timed apart. Where disks are so slow that every cash-out is late, a file beside them now gets only its least room.

**Tests.** `FileRoomTest.bulkNeverGetsUsedToLongWaits` and `longWaitsAlsoTakeTheRoomForDistance`; `RouteTest.aNodeThatItsWorkSlowsALittleKeepsItsShare`.
