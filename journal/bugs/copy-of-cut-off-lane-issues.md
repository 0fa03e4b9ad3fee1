# A copy of a lane issued while the lane was cut off from the board for 3 s

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** Both gave receipts for the same slots, which costs the bond.

**Cause.** The copy took 3 s without a seal for a crash, though a lane that is cut off goes on issuing for 12 s.

**Fix.** A lane waits until the margin, unless a majority's restart marks show that they held the tenure. See [Which of two copies of a lane may work](../cloned-lane.md#a-lane-that-is-only-cut-off).

**Cost.** A lane whose majority rebooted waits about 12 s, and not 3. One whose processes crashed no longer waits.

**Test.** `ClonedLaneTest.aCopyOfALaneThatIsCutOffFromTheBoardNeverIssues` and `aLaneWaitsForItsMarginOnlyIfAMajorityRebooted`.
