# An early grant's evidence can be lost with its leader's disk

**Found by** a reading of the project's own records. It is still open, and no fix has been tried.

**How it shows.** The operator signs a receipt that its seal contradicts, and it is paid in one round. The shard's leader and its disk are lost before the claim reaches a quorum. The slot is paid only once, but no signed copy of that receipt is left to file.

**Cause.** Until the claim is replicated, only the leader's `early/` holds the receipt. The gateway could hand it to a watch as well.

**Test.** `EarlyGrantsTest.aContradictedPaymentYieldsEvidenceThoughItsLeadersDiskIsLost`, which is expected to fail.
