# A mirror was treated as a bank that can still refuse

**Found by** testers of 0.5.0 on real processes. The last row was known from reading.

A mirror's decision has already happened, and its answer is about an id and not an attempt.

| What happened | Cause | Fix |
| --- | --- | --- |
| A reissue came before the mirror had heard of the failure, and was barred. The wage stayed owed, and a live bank paid it again. So for a release after a failed one. | A refusal that rests on an outcome bars the id. | `RefRule.atMirror` makes those two refusals a wait. It goes by the new decision's bank. |
| A wage that had come back read `paid` for good, after a restart within 10 s. | The return waited in memory until the ledger had the execution. | One command of the ledger has both, once the upgrade is finished. Banks with keys gain the same. |
| A part that had come back was dropped. | A look-up had no field for it. | It has `returned_minor`, and a return's `code`. |
| One odd result kept up to 999 others unsent, in silence. | It failed its whole list. | It waits alone, and `status` names its reference. |
| `eur` left every row at the bank. | Three readers compared cells in three ways. | All use `Cells`. |
| Nothing could end a shadow payout for 36 days. | A ruling waited for its key's last arrival. | At a mirror that is now. |
| After a restart, 15,000 of 20,000 were not asked about in 80 s. | Each decision was read alone, at 100 a second. | `GatheredReads` reads up to 1,024 neighbours at once. |
| `differences` passed a wage that failed live and that the old system paid. | It dropped the line if either side had failed. | Only the old system's rejection drops it, or the cancelling of a live first try. |
| A payment read `executed`, then `unclaimed`, and could be cancelled. | Its state passed on the old system's word for an attempt that was then given back. | The gateway settles first, and answers from the ledger. |

**What was weighed.** Telling the return sooner only narrows the gap, and the ledger takes none of a payment that is not executed, so it needs the new command. The gateway still tells it again afterwards, which is what waits for a witness.
To log an early reissue and let it wait would guard its id at once. But a second successor must never be logged, and its place cannot be reserved before its predecessor is.
Keeping the questions on a gateway's disk would have put accounts there.

**Costs.** A reissue of a wage that the old system truly paid twice gets `retry` for ever, and `differences` shows it as `only_old`. Waiting payouts that each lie in a window of their own are still read at 100 a second after a restart.

**No fault found** in a gateway whose trust file is older than a mirror: it has no confirmed key for a bank that the file does not list, and so pays it nothing. The ceremony marks a mirror too, and the manual no longer says otherwise. Both are from reading.

**Tests.** `EarlyFollowersTest`, `MirrorRaceTest`, `MirrorProviderTest`, `GatheredReadsTest`, `ComparisonTest` and the ledger's `ReturnsTest`.
`MirrorProviderTest` had asserted that an odd result fails its list, and now asserts that it settles nothing and holds up no other. Its limit on reads is asserted in `GatheredReadsTest`.
