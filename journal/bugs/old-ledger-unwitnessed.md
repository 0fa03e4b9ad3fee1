# A copy of a shard that no watch had heard paid its receipts again

**Found by** the promise check's `old-ledgers` plan with seed 7026, which paid 248 receipts twice, and then by independent testing with paused watches: 50 of 50. The manual had listed it as a limit.

**Cause.** `Ledger` replied at commit. Witnesses synced a mark about twelve times a second, and only refusals waited for one. A cold shard was also content if any one watch still had a mark.

**Fix.** This is the design for the other bugs of the rollback guard too.

- A reply with a grant is held until one witness has synced a mark past its entry. So are leave to resend, leave to put a transfer in a file, a return and a late execution. An earmark is granted early only once it is witnessed. With no witness heard for 1 s, a claim on a free slot is declined, and what is spent is still told.
- Since any one witness will do for a grant, a cold shard needs a mark from every one. The replicated `Roster` names them, so a watch that has lost its marks is told from one that was only just pinned. A newcomer counts once an older member has seen it join, or an old copy would not know to ask it.
- A mark from before a resumption counts as none at a cold start, since it may be of a history that went on beside the resumed one.
- `restore` leaves a watch's marks out, and a watch drops them all if its files are damaged anywhere but at the end. An old mark would pass for proof.
- A leader writes nothing before its era's first entry. `History.covers` would have taken such an entry for part of the era before.

**Not tried.** A lease only shortens the window. Waiting for every watch would let any one stop all payments.

**Cost.** A round trip to the nearest pinned watch, and a sync there, on every grant. No payments while no pinned watch answers. A shard that starts cold beside a watch with an empty disk needs a person. A watch and the ledger that go back to snapshots together still hide a rollback, and nothing that is left could show it. [Marks on the board](../marks-on-the-board.md) have since removed those three costs.

**Test.** `ledger.RollbackTest`: `aCopyOfARunningShardThatNoWatchHearsHasForgottenNoGrant`, `aGrantIsOnAWatchesDiskBeforeItLeaves`, `neitherAResendNorAnEarlyGrantLeavesUnwitnessed`, `aWatchThatLostItsDiskMayHaveBeenTheOnlyOneToSeeAGrant` and `aMarkFromBeforeAResumptionClearsNoColdStartAfterIt`; `MarkFilesTest`. The simulator now also copies running shards, cuts their watches off and empties one. Its first such copies named the live stores, and halted three seeds; that was the simulator's fault.
