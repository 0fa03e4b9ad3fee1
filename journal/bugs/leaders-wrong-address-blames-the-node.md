# `up` blamed a board node for its leader's wrong address

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The leader held a wrong address for the node. The node said that it was not ready, and `up` named it and not the leader.

**Cause.** The node's health did not tell this case from its own faults.

**Fix.** A node whose leader takes its calls but never calls it names the leader's trust file. `up` and `status` print that.

**Test.** `WrongAddressTest.aLeaderThatHoldsAWrongAddressIsNamedByTheNodeThatItMisses`.
