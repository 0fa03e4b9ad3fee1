# Claims that the ledger turned away went to the back

**Found by** the simulator's slow ledger, when [the door](../a-door-at-the-ledger.md) was built (K77). Cash-outs were overtaken by 15 s.

**Cause.** The door served calls as they came. The log sends a declined claim again, and it then stood behind all that had come since.

**Fix.** The call that has waited longest still decides whose turn it is, but that lane's earliest receipts take it. Slots of different lanes cannot be compared. Only the log's claims are ordered so, or an engine that repeats old receipts could keep everybody else out.

**Test.** `DoorTest.claimsThatAreTurnedAwayAndComeAgainAreNotOvertaken`. Two runs of `SLOW_LEDGER` just before the fix, at 4,000 and 6,000 a second, showed no overtaking any more, so no gain was measured in a whole cluster.
