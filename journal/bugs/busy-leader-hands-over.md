# A busy leader handed over to a colder replica, again and again

**Found by** [the real day](../real-day.md).

**How it showed.** With the leader's machine nearly full, the lane handed over six times in three minutes because its leader was "slow", twice to another site. Each successor had cold code and no fingerprints in its page cache, so it was slower still.

**Cause.** The rule compares the leader's commits with those of an idle follower, which always wins. Its guard was that slowness counts only under a load that has been carried well before. But pushing back holds the load near just that level.

**Fix.** A leader whose process uses 40% of its processors keeps the lead, unless its commits take 180 ms longer than another's would, or its callers are surely in another site. A frozen or starved process uses little, and so still yields. In the next run, at a lower rate of cash-outs, there was no such hand-over.

**Test.** `PlacementTest.aLeaderThatIsSlowedByItsOwnWorkKeepsTheLead`.
