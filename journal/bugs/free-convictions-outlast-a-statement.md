# Thousands of convictions keep a statement from being complete on a slow link

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** A statement reads every conviction, gives up after 10 s, and then rightly withholds its verdict.

**Cause.** Convictions are listed only in order, and those against a lost bond are free.

**Not fixed.** An index by tag helps only if it proves that nothing is left out, so its root must be in the certified status, which verifiers of 0.2.0 could then not read. Reading without a limit would let the operator make
every statement hang. The remaining way is for a watch's census to sign which convictions name the account. That changes the census, the saved statement and both verifiers, and was not built.

**Test.** `WitnessedStatementTest.aSlowListOfOtherPeoplesConvictionsLeavesAStatementComplete` is expected to fail.
