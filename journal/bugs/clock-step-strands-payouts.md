# After a forward step of the leader's clock, a payout was neither paid nor listed

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** Outcomes also stopped for the whole lane.

**Cause.** Ages went by the leader's wall clock, so the payout was dated in the future.

**Fix.** Ages go by the median of the replicas' clocks, which a step does not move. A date in the future is set back to the present. See [Which clock](../needing-a-person.md#which-clock).

**Test.** `WrongClockTest.aPayoutThatIsDatedAheadIsPaidAfterItsFirstNodeDies`, `aPayoutThatIsDatedAheadStillReachesItsAgeLimit` and `aDecisionThatIsDatedAheadHoldsUpNoLaterOnesEvent`.
