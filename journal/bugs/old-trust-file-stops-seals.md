# An older trust file stopped the seals of a working lane

**Found by** independent testing of the operator's tools.

**How it showed.** After two replicas had moved, the founding trust file came back. The lane kept its quorum, sealed nothing, and the bond was lost.

**Cause.** A replica's peers were the listed nodes, so each seal waited for a removed node to compute the same.

**Fix.** The peers are the voters in force, for seals, the disk guard, the orderly stop and the calendar. A replica that has not caught up adds the listed nodes, so that it never takes itself for a lone one. Reports of former voters are dropped, and followers also forward to an unlisted leader.

**Cost.** None.

**Test.** `VotersTest.votersThatTheTrustFileLeavesOutStillCheckEachSeal` and `aFollowerForwardsToALeaderThatIsNotListed`.
