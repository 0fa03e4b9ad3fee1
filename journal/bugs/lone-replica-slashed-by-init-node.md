# Listing a second node stopped a lane of one from sealing

**Found by** independent testing of the operator's tools.

**How it showed.** After `init node`, the lane went on issuing, and was slashed.

**Cause.** Seals waited for a listed node that had no vote and did not run.

**Fix.** See [old-trust-file-stops-seals](old-trust-file-stops-seals.md).

**Cost.** None.

**Test.** `VotersTest.aLoneVoterSealsThoughOtherNodesAreListed`.
