# An early grant's evidence could be lost with its leader's disk

**Found by** a reading of the project's own records.

**How it showed.** The operator signs a receipt that its seal contradicts, and it is paid in one round. The shard's leader and its disk are lost before the claim reaches a quorum. The slot is paid only once, but no signed copy of that receipt was left to file.

**Cause.** Until the claim was replicated, only the leader's `early/` held the receipt.

**Fix.** Before it calls the bank, the gateway sends the receipt to every replica, and tries again for 15 s or more. It does not wait for them. A replica that has not got the claim a second later keeps the copy as a stray, which the watches already collect.

**That was not enough.** The evidence was lost if the gateway goes too before any copy has arrived, as when a whole site is destroyed. No fix is possible within one round: nothing is signed until the log's quorum has answered, so a copy on another site before the grant is the very round trip that the early grant saves. A watch on the same site would be lost with it. So [early grants were removed](../one-way-to-a-grant.md).

**Cost.** A round trip between sites, at banks that can fence.

**Test.** `EarlyGrantsTest.aContradictedPaymentYieldsEvidenceThoughItsLeadersWholeSiteIsLost`.
