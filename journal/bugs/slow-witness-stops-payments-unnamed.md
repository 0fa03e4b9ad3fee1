# A slow witness stopped all payments, and nothing said so

**Found by** independent testing on real processes, with 4 s added to each sync of the only running watch.

**Cause.** A grant waited 3 s for its witness. The witness made no call while it synced, so it seemed down after 1 s, and yet called too often to be reported.

**Fix.** A grant that no witness has synced within 200 ms [leaves on the board's mark](../marks-on-the-board.md#a-slow-witness). A witness keeps calling while it syncs, and `status` names one that takes over 3 s.

**Cost.** Up to five blocks a second while it lasts, in place of empty ones. A watch of an older release makes no such calls, so it is not named.

**Test.** `BoardMarkTest.aSlowWitnessOnlyDelaysGrants`; `RollbackTest.aWitnessWhoseDiskHangsHoldsUpNoCancellationAndIsNamed`; the gateway's `BacklogTest.theWaitForASlowLedgerDoesNotAgeTheGrants`.
