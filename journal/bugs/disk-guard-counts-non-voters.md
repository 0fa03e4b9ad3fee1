# The log went on issuing while two voters of three were short of disk

**Found by** independent testing of the operator's tools.

**How it showed.** Two running nodes without a vote had room, and decisions got receipts.

**Cause.** The guard counted listed nodes. It also kept the last report of a dropped node, and counted one that was still copying.

**Fix.** It counts the voters that have caught up. See [old-trust-file-stops-seals](old-trust-file-stops-seals.md).

**Cost.** The report between replicas has a new field.

**Test.** `VotersTest.theRoomOfARemovedReplicaDoesNotCount`.
