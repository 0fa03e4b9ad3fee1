# A freeze that no lane had taken was lost in a rollback

**Found by** the simulator, with seed 950019 of `--freezes`.

**How it showed.** The lane had no quorum when a freeze succeeded. The shard was then rolled back and resumed, and no node knew the freeze.

**Cause.** A freeze [waits for no lane](../freezes.md), so only the ledger had it. The node offered it to the lanes once, and then forgot it.

**Fix, in part.** The node offers it again every second, until a lane has it. The seed still fails, since it also cuts that node's power.

| Left to try | Its price |
| --- | --- |
| Sync it on the node's own disk first | A new file in a replica's folder, which backups and restores must handle. |
| Count freezes in the shard's mark, as for returns | A new format. A resumed shard would know that it lost one, and could stay frozen. |
| Answer `unknown` until a lane has it | `freeze` would never succeed while the log is broken, though the money has stopped. |

**Wrong guess.** The seed first failed beside [another fix](freeze-on-a-restored-site-lifts-itself.md), which was blamed. The lost id was an ordinary one.

**Cost.** None in normal running.

**Test.** `CallersTest.aFreezeThatNoLaneHadTakenOutlastsARollbackOfTheLedger` fails without the fix. `aFreezeThatNoLaneHadTakenOutlastsItsNodeAndARollback` is expected to fail.

**Since then.** It is fixed: [the witnesses keep the orders](../witnesses-keep-the-orders.md).
