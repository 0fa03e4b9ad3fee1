# A replica that was still fetching its objects cast ballots

**Found by** a review of [the fix for emptied replicas](emptied-replica-counted-without-its-objects.md).

**How it showed.** In the replication rig, with the leader killed, the other two elected a new one though one of them lacked its objects.

**Cause.** Serving, standing and acknowledging asked whether the state was complete. Voting asked only about the log.

**Fix.** Voting asks too, which also covers a replica that is copying a peer's state.

**Why no group waits longer.** Such a replica's acknowledgements never counted. So a leader commits only if it reaches a majority of complete replicas, and that majority can elect one by itself.
A leader that needed the ballot could commit nothing, and so never served or sealed.

**Cost.** An election that could have been held early is now held once the replica is complete.

**Test.** `LostDiskTest.anEmptiedNodeCastsNoBallotUntilItHasWhatLiesOutsideItsState`.
