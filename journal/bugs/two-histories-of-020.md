# A replica could join its group with another history, if release 0.2.0 wrote both

**Found by** reading the fix for [two histories](backup-from-before-rollback-pays-twice.md), and shown in tests only.

**How it showed.** A group was rolled back under 0.2.0, and used its terms and indexes a second time. A disk of the lost history was put in later. If the terms agreed where its log ended, it joined with its other contents.

**Cause.** Those entries carry no era's name.

**Fix.** A replica whose log ends with no name keeps checksums of its last 256 entries as it reads them. It rejects a leader's entries until the leader has sent those again, and halts if one differs.
A leader that no longer has them offers a jump, and the replica then asks for half as many. If none can be compared, its state is replaced by a peer's. No message or format is new, so a board's older leader takes part unchanged.

**An earlier guard, which stays.** Such a replica shares its group's later eras, so `History.covers` took the watches' marks of a later generation for its own. It now refuses those.

**A wrong guess.** It had been written off because logs are trimmed. But a leader whose log does not reach a replica's end makes it copy anyway, so the harm needs an overlap, and that can be compared.

**Not taken.** Having every replica that lags at the upgrade copy its leader. The first one stopped always lags.

**A replica that 0.2.0 itself let join,** and that followed its group for over 256 entries since, has a log that ends like the others'. So a shard's [states are compared](../restart-evidence.md#states-of-two-histories) once.

**A stall in the first fix.** A replica that trimmed its own log before the comparison kept asking for entries that it could no longer compare, and never caught up. It now drops their checksums too.

**Cost.** One or a few more round trips at a replica's first start after the upgrade, and at each start of a board node that is still on Raft.

**Test.** `TwoHistoriesTest.norDoesOneIfNeitherHistoryHasNames`, `suchADiskHaltsOrIsReplacedHoweverMuchOfTheLogIsLeft` and `aReplicaThatLagsAtTheUpgradeNeedsNoCopy`; `HistoryTest`.
For a replica that 0.2.0 let join, `TwoHistoriesTest.aStateOfTheLostHistoryUnderTheGroupsLogIsReplacedBeforeItServes`, whose third case showed the stall, and `twoStatesThatDifferServeNothingUntilAThirdDecides`.
