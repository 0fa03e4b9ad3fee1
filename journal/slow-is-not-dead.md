# Slow is not dead

**The problem.** With one follower syncing in 400 ms, a lane that lost its leader [elected nobody](bugs/slow-disk-blocks-every-election.md). The aim became: syncs of up to 2 s on any disks, at no cost on quick ones.

## Elections

| Option | Result |
| --- | --- |
| Double the candidate's wait at each failure | Not built. Two ballots of 2 s, each behind a running sync, need 8 s. Doubling from 0.2 s spends over 12 s on failures first, and a lane has about 26. |
| Ask for votes before the candidate's own sync | Not built. It saves one sync, but a candidate that crashes could stand again in that term with a shorter log, and count a late vote. |
| A slow voter tells its candidate that the vote is coming | 17 of 78 cases still failed. Voters that had synced sooner made up a new pre-vote, and a slow successor in a hand-over was overtaken. |
| It tells every voter, and so does a chosen successor | Chosen. 56 of the 78 failed before, and none now. |

An ordinary slow candidate stays silent, so that quicker nodes can overtake it. A promise holds an election for 5 s at most, doubled each time, so a dead disk blocks nothing for good.

Milliseconds until another node leads, in the simulated rig: median and worst of 100 seeds, three replicas under load. Five give much the same. Each sync takes from half of the given time to all of it.

| Every disk | Leader killed, before | after | Cut off, before | after | Hand-over, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 ms | 16, 28 | 16, 28 | 291, 302 | 291, 302 | 2, 3 | 2, 3 |
| 15 ms | 50, 62 | 49, 63 | 323, 347 | 323, 347 | 39, 56 | 39, 56 |
| 400 ms | over 30 s | 1,586, 2,095 | over 30 s | 1,610, 2,070 | over 30 s | 1,671, 2,137 |
| 2 s | over 30 s | 8,000, 9,744 | over 30 s | 8,117, 10,060 | over 30 s | 8,164, 11,193 |

**A livelock that was there all along.** A node that had yielded to another's bid still sent its own, and ignored the answers. Each bid made the others yield. With seven nodes whose timers had drifted apart, all yielded for seconds. A yielding node now sends nothing.

## What else took slow for dead

The first guess was that the election was the whole fault. Each of these showed only once the one before was mended.

| Where | What happened | Now |
| --- | --- | --- |
| A hand-over | It gave up after 600 ms, and left commands unknown. | Time that is spent on disks does not count, up to 16 s. |
| Moving the lead | Each slow leader called itself unfit, and handed over to another as slow. A dead voter passed for a disk of 1 s. | Only to a quorum that is eight times quicker. |
| A lane's windows | One was closed for each command, so at 2 s the oldest had 4.9 s left on real processes, which no election fits in. | Every window over 3 s old closes at once, except the last. |
| Batches | All 32 left within moments, and later claims waited a whole trip, until their grants were too old. A real shard paid 2 a second of 20. | After a trip of over 1 s they leave evenly. A claim is waited for as long as a grant lives. |
| The board's watchdog | A block adds 500 ms of board time at most, so every leader seemed to stall. 8 of 10 cases failed. | A node counts time more slowly the slower its own disk is. |
| The board's guard against censorship | Empty blocks that were made before an item arrived were applied after it, and counted against the leader. | A node with a slow disk waits eight more blocks. |

**The board takes nobody's word about a disk,** since a liar would claim a slow one. If every quorum needs a slow disk, at most three nodes are quick, and they cannot end a term. The wrong guess there was that this sufficed:
a quick leader voted against itself, and the rest follow a leader that does. So a leader also allows for the time that its blocks take to be carried.

## What it costs

Nothing on quick disks. If four parties' disks are slow, a lying leader can stall the board for up to 25 times as long before it is voted out, though board time then stands too.
Syncs much over 2 s still elect a leader, but a lane may miss a seal.

The simulator's old slow disk charges a sync to every task of a storage thread, and its log files are 16 KiB. At 2 s neither can keep up with any load, which real processes did. So `SlowDisksTest` delays only the Raft log and the board's journal, and the promise check delays the real calls.
