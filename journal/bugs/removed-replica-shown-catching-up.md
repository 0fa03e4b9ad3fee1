# `status` showed a removed replica as catching up

**Found by** the project's own notes on a first reading of the manual.

**How it showed.** A removed node that still ran was "not ready (catching up)" for ever.

**Cause.** `status` did not know who votes.

**Fix.** Among its problems it names listed nodes without a vote as such, with the remedy, and leaves them out of the majority ([down-host-skips-the-seal](down-host-skips-the-seal.md)).

**Cost.** None.

**Test.** `AdviceTest.nodesWithNoVoteAreNamedAsSuchAndCostNoMajority`.
