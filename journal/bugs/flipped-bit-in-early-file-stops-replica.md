# A flipped bit in an early file stopped a ledger replica for good

**Found by** independent testing of damaged disks.

**How it showed.** The replica exited at every start, beside two sound peers.

**Cause.** The files under `early/` are opened outside the replica's repair, and a bad header threw.

**Fix.** Their header is written anew, as a witness's is. The records have checksums of their own, and no peer holds them. Damage to a record at first lost those after it too. Reading now goes on at the next sound one.

**Cost.** None. A damaged record itself is lost.

**Test.** `EarlyReceiptsTest.aFlippedBitAnywhereLosesOnlyTheRecordThatItHits`.
