# `member add` gave a vote to a node that the followers could not reach

**Found by** reading the code.

**How it showed.** In the test rig: the new node became a voter while a follower's trust file lacked it.

**Cause.** Only the leader's trust file was checked.

**Fix.** Each voter's reading says whom its trust file lists. The node stays a learner until every running voter lists it, and the command names those that do not.

**Cost.** None.

**Test.** `OperatorTest.aNodeGetsNoVoteWhileARunningVoterDoesNotListIt`.
