# A slow board spaced marks so widely that a shard's lease ran out

**Found by** [a flood of demands on starved cores](../floods-tried-again.md).

**How it showed.** The board made about a block a second, and took a shard's mark in one block of nine. The lease of 15 s ended, and payouts waited.

**Cause.** `Bundler` kept marks up to 3 s apart in the board's time, which gains at most 0.5 s a block. The lease counts real time from a mark's offer, so it must outlast two such waits.

**Fix.** The leader spaces marks by its own clock. No rule reads that spacing, so old blocks replay alike.

**Runs.** The log had 10 million decisions and five replicas, and all 23 nodes shared four cores. Demands came at 200,000 an hour for 90 s, beside 100 payouts a second.
Meanwhile the board's processes were stopped for 240 ms in every 320. Each build ran once.

| | Before | After |
| --- | --- | --- |
| blocks a second | 0.9 | 1.1 |
| blocks for each with marks | 10 | 5 |
| least lease that was read, s | 0 | 2 |
| longest payout, s | 28.1 | 1.1 |
| refused, of 15,000 | 275 | 0 |
| demands answered, of 5,000 | all | all |

With the board left running, the earlier build held no payout up for more than 2.1 s, at 200 a second.

**Not chosen.** Giving an overdue mark the next block, whoever's turn it is. On a slow board that would take turns from answers, whose deadlines cost the bond.

A board that was slower yet still let the lease end, until [notes took the block out of its way](../notes-beside-the-blocks.md).

**Cost.** On a slow board, marks take up to half of the turns that they share with demands.

**Test.** `MarkBlocksTest.onASlowBoardAFloodLeavesAShardTimeToRenewItsLease`.
