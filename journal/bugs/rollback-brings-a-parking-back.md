# A payout that was resumed after a backup had to be resumed again

**Found by** independent testing with a record of clients' requests.

**How it showed.** Old disks brought its parking back. After a ruling of `not_executed` it was listed as `refused`.

**Cause.** Nothing but a resumption lifted a parking.

**Fix.** The gateway lifts it just before it records that ruling, while the bar still guards the slot. The log parks again what it has stopped, as it does for a parking that the rollback lost.

**Wrong guess.** An [earlier fix](rollback-cancels-a-sound-reissue.md) had the log lift it, which cannot tell an old parking from a late one. The ruling shows that there was a rollback.

**What is left.** If the old disks hold both an attempt and a parking for the slot, the parking stays, and a person must resume the payout again. `FaultsTest.aRulingLiftsAParkingThatOldDisksBroughtBackBesideAnAttempt` shows it. The same lifting was weighed and not built: the parking may be all that keeps a stopped attempt from being sent, and the log parks again only what reads as unsent.

**Cost.** One more command for each such ruling.

**Tests.** `FaultsTest.aRulingThatFreesASlotLiftsAParkingThatOldDisksBroughtBack`, on a real ledger. It replaces a test in the log's rig, which had no ruling.

**Since then.** The rest is fixed, and the ruling lifts no parking any more: [the witnesses keep the orders](../witnesses-keep-the-orders.md).
