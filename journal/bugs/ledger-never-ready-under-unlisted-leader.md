# A shard never became ready under a leader that the trust files left out

**Found by** CI, where `SeparatePartiesTest.aLedgerRestartsWithAVoterThatAnOlderTrustFileLeavesOut` failed now and then. Independent testing made it repeat by giving the unlisted voter the longest log.

**How it showed.** Every node ran, and a minute after the restart the shard still waited for its watches.

**Cause.** Watches and gateways call only the replicas that their trust files list. The unlisted voter won the election, heard no watch, and kept the lead.

**Fix.** `Reach`. A caller that finds no leader keeps asking every replica that it lists, so those replicas know that it is looking. A leader that has missed a caller that it needs for 2 s asks the other voters, and hands over to one that hears it. A test of the leader's own trust file would have missed the case in which the watch's is the old one, and a cut link. When all watches are down nobody is looking, so the lead stays where it is.

**A first version** handed over as soon as a frozen shard woke, while every caller was still dialling. A leader that finds that it was frozen now waits 4 s.

**Cost.** Such a restart takes 2 s longer. A cold leader, or one without callers, makes one call to each voter twice a second.

**Test.** `RollbackTest.aColdLeaderThatOneWatchDoesNotListHandsOverToAReplicaThatItDoes` and `aLeaderThatNoGatewayCanReachHandsOver`. The end-to-end test is unchanged.
