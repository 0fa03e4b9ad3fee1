# Every amount lay unencrypted in the lane's Raft log

**Found by** review. No release had it. It is fixed only for a deployment that uses neither limits nor batches.

**Cause.** The lane's machine judges limits and adds up batches, so each row of a command was given its amount and currency, whether or not anything needed them.

**Fix.** The leader states an amount only in a batch, or while the lane has limits. If limits overtake a row that has none, the machine gives it no slot, and it is tried again.

**Why they are not encrypted.** Every replica would need the key to apply a command, and so to seal. No key is sure to be there: a replica works on without an old signing key, the newest one, or a bank's. The key of the ids is in the data directory. A key for this alone needs steps in the ceremony and the upgrade, and was not built.

**What is left.** All of it is on a log node's disks, and in their snapshots and backups. The journal that watches copy is encrypted.

| Place | Holds in the clear | Until |
| --- | --- | --- |
| The Raft log | each amount that is in a batch, or is logged under any limits | it is trimmed |
| The journal | after each window, the sums of open batches, and of banks under an hourly limit. In a quiet window, the rise is one payout's amount. | it is trimmed |
| The machine's saved state | the same sums, a bank's by the minute | they are replaced |
| The book | each ended batch's totals | for ever |

**Tests.** `LimitsTest.noCommandShowsAnAmountThatNoLimitOrBatchNeeds` and `aPayoutThatIsOvertakenByTheFirstLimitsIsJudgedByThem`.

**Cost.** Without limits, the leader writes two more bytes in memory for each row, and the command is shorter. That was not timed.
