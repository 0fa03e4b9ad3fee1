# Leaders changed needlessly on a starved machine

**Found by** promise checks and floods of cold clusters on four or five cores.

**How it showed.** A ledger twice handed over as "far" from its callers, though all were on one machine. And in the first 70 s of one cluster, the lane changed its leader five times with no fault.

**Cause.** A leader keeps its callers' distance until more work comes. One taken while it was too busy to answer outlived the busy spell, and then looked like steady distance. That is the one cause that could be
reproduced; the run's own logs were not kept. The elections came from a timeout that doubled only after it had run out, and for 5 s.

**Fix.** No replica counts as nearer by more than twice the present round trip to it. The timeout also doubles on a node whose own timers were 50 ms late three times in 5 s.

**Cost.** A starved group misses a lost leader after 0.6 s, not 0.3. One that is starved for longer than that still changes leaders.

**Test.** `PlacementTest.whatCallersSaidOfALeaderThatWasBusyDoesNotMakeItFarAfterwards` and `aGroupThatIsStarvedAllOverBearsWithALeadersLongerPause`.
