# A rollback paid twice when the only watch that had seen the grant was lost

**Found by** the simulator, with seed 940054.

**How it showed.** A partition cut a shard off from the board and from one watch, so grants left on the other watch's word. The shard was put back to a copy from that time, and the other watch lost its disk.
After 5 s the cold shard relied on the board in that watch's place. It paid one receipt again, paid a hold that had been called rejected, and statements called paid wages `not_sent`.

**Cause.** Two rules did not fit: one watch was enough for a grant, and a cold shard may pass over one watch. [The design](../marks-on-the-board.md#doing-without-a-watch) knew this, and the manual listed it as a limit. Its table of faults said that no fault in it pays twice.

**Fix.** A grant leaves on two watches, or on the board. Processes of one watch count once. A board that keeps no marks stands in for no watch, so there one is still enough.
With fewer than two heard in the last second, the board is asked at once. With the board out of reach too, a claim is declined before it is logged.

| Rejected (reasoned) | Why |
| --- | --- |
| A cold shard passes over no watch | One lost machine and one restart would stop all payments until a person puts every waiting payout in doubt. |
| Every grant waits for the board | It would also close the rollback of a whole site, but adds a block to every payment. |

**Wrong guess.** The simulator seemed to have drawn a fault outside the promises, and to need a guard. But the promises disagreed, and the stronger could be kept.

**Cost.** Each payment waits for the slower of two watches. With one pinned watch, or one of two down, it waits for [up to two marks](payments-slow-beside-a-stopped-watch.md), and a board that is out of reach stops payments at once and not after 15 s.
A slow disk at one of two watches stalled payments for 0.19 s, where it had cost under 0.1 s. That is one trial beside other load, in a run whose longest added wait at any time was 0.57 s.
The wait before the board is asked fell from 200 to 100 ms, to keep a watch's restart short. A second watch that is further away than that has the board take a mark in most blocks.

**Test.** `LoneWitnessTest`, whose cases on safety fail without the fix. Three tests of `BoardMarkTest` made a grant that one watch alone had seen. They now put the second watch back to a snapshot, which leaves the same disks.
Three of `RollbackTest` bring back two watches where the board keeps marks. The time of a failover beside a lost watch has its own case, whose limit rose from 5 to 400 ms. Two independent readers found the other five as strict, and called that one a cost of the fix.
On real processes, 0.3.0 paid 20 of 20 receipts twice, and the fix paid none twice. [What it did to waits](payments-slow-beside-a-stopped-watch.md) has its own entry.
