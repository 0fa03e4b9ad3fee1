# A frozen process could send a payout that was listed as unsent

**Found by** reading the manual, which admitted it.

**How it showed.** In simulated time only. A gateway froze with the log's request in hand. The payout was listed as unsent, which invites paying it another way, and the gateway paid it when it woke.

**Cause.** The listing rested on a wait of 50 s. A payout that a gateway had refused was listed with no wait at all, though another might still have had it.

**Fix.** The log [has the ledger park the slot first](../sending-through-the-ledger.md#unsent-payouts), and a parked slot is not granted to the log's requests.

**Cost.** A ledger round before each listing and resumption.

**Test.** `FaultsTest.aRequestOfTheLogsThatWasHeldUpIsNotPaidOnceItsSlotIsParked`, and the log's `NeedsPersonTest.aPayoutIsListedAsUnsentOnlyOnceTheLedgerHasParkedItsSlot`.
