# An early grant's evidence can be lost with its leader's disk

**Found by** a reading of the project's own records. It is still open. The fixes below were designed, and none was built.

**How it shows.** The operator signs a receipt that its seal contradicts, and it is paid in one round. The shard's leader and its disk are lost before the claim reaches a quorum. The slot is paid only once, but no signed copy of that receipt is left to file.

**Cause.** Until the claim is replicated, only the leader's `early/` holds the receipt.

**What a fix would take.** The receipt must be on a second disk before the grant.

| Where | Why it was not done |
| --- | --- |
| another replica | That is the round trip between sites which the early grant exists to save. The guess cannot carry the receipt, since nothing is signed until the log's quorum has answered. |
| the gateway, which then hands it on | It has no disk, and in the test it is lost too. |
| a pinned watch on the same site | This would work unless the whole site is lost. But a watch has no peer port, one of 0.2.0 could not take part, and one process may not audit that lane. So it needs a second long call, a store at the watch, and a way to hand receipts back to the next leader. There was no time to test that. |

**Test.** `EarlyGrantsTest.aContradictedPaymentYieldsEvidenceThoughItsLeadersDiskIsLost`, which is expected to fail.
