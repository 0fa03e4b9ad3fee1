# Replaced replicas answered from the past while the board was down

**Found by** a review of the documented limits.

**How it showed.** Old disks of replaced replicas, with old trust files, formed a group while the board was down. Its leader confirmed reads, served an old feed of events as if it were whole, and took orders that it would lose.

**Cause.** A roll call waits only 1 s for the board, since a log must be ready before the board is. Nothing told being ready apart from being fit to answer.

**Fix.** A replica knows whether it `mayBeReplaced`: it has not read the board's record of members since it started, or half the voters have called the roll since it last did. Such a leader confirms no read,
and lanes and shards decline every caller at the one place where they check that they lead. Each node reads the record as a follower already, so a failover does not wait for the board.

| Option | Result |
| --- | --- |
| No leader until the board answers | Not taken. After a full stop, the board waits for each lane to have a leader. |
| One answer in a node's life is enough | Not enough. A node that was cut off during the change could lead two restored disks. |
| Any restart of a peer needs a new answer | Not taken. One restart during a board outage would stop all look-ups. |

**Cost.** After a cold start with the board down, look-ups get 503. So they do if a node that restarted during the outage comes to lead.

**Test.** `OperatorTest.replacedReplicasThatCouldAskNobodyConfirmNoRead` and `readsWaitForTheBoardOnceMostVotersHaveRestarted`, `FeedTest.aLaneThatMayHaveBeenReplaced…`, `BoardMarkTest.aShardThatMayHaveBeenReplaced…`.
