# Thousands of convictions kept a statement from being complete on a slow link

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** A statement read every conviction, gave up after 10 s, and then rightly withheld its verdict. One voided window can give thousands.

**Cause.** The limit took no account of progress. And a page of 1,000 convictions could outlast its call's time-out, so that a slow link gave none at all.

**Fix.** The command and the worker's page go on for as long as they gain on the list, up to 100,000. Their pages start short, and grow only while they come quickly.

**What remains.** Convictions against a lost bond are free, so a convicted operator can still add more than that, or add them faster than a link carries them. The statement then says that it is not complete.
An index by tag helps only if it proves that nothing is left out, so its root must be in the certified status, which verifiers of 0.2.0 could then not read. The board cannot ration free convictions, since
it cannot tell a victim from the operator. The remaining way is for a watch to sign which convictions name the account. That changes the saved statement and both verifiers, and was not built.

**Cost.** Such a statement takes as long as its convictions do.

**Test.** `WitnessedStatementTest.aSlowListOfOtherPeoplesConvictionsLeavesAStatementComplete` and `aLinkThatCarriesOnlyShortPages…`, and `web/test/convictions.test.ts`. `convictionsThatComeFasterThanTheyAreRead…` is expected to fail.
