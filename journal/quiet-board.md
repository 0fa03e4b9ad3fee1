# A calm board, and a cheaper sandbox bank

**Problem.** The board took nearly half of an idle cluster's processor time, though its signatures were only 5% of its own. Each node's main loop woke about 180 times a second.
The sandbox bank synced for nearly every delayed transfer, on the disk that the replicas use.

**Wrong guess.** That the cost was the interpreter and the compilers. In one cluster, nodes with only the quick compiler took 101 to 112 ms a second, and the usual ones 89 to 135, falling as they warmed. The cost is waking.

## What changed

| Change | What keeps failover as quick |
| --- | --- |
| A follower's word on each block serves as its heartbeat, and it draws no consequences between blocks. | It does so only while all seven are fit, none votes, and the last block is under 0.35 s old. The leader's heartbeats are unchanged. |
| A clock reading leaves with the vote on a block. | A timer still sends one when no block comes. |
| The guard against censorship rests while it has no item and no demand is open. | Any forwarded or insisted item wakes it. |
| The sandbox bank enters delayed transfers every 10 ms, shortly before they are due, and answers each when it is due. | |

The new order of events showed [an older bug](bugs/new-board-leader-leaves-out-an-insisted-seal.md).

## What each gained

Two runs of each build in turn, on 16 cores of a shared machine, by `scripts/cost-of-a-payment`: 3,000 single payouts a second, three replicas, slow banks with keys, and 20 s of warm-up. The board's three changes were measured together.

| Build | Board, µs a payment | Idle board, cores | Bank, µs | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- | --- | --- |
| before, 2107f46f | 319, 398 | 0.69, 0.74 | 160, 197 | 12.1, 13.4 | 137, 64 |
| a calm board, f151b15a | 207, 224 | 0.47, 0.62 | 141, 148 | 9.5, 10.8 | 44, 66 |
| and the bank's syncs, f4fe8837 | 229, 270 | 0.44, 0.58 | 92, 119 | 9.7, 12.8 | 43, 76 |

**The bank's change alters the measurement.** Its sync now falls within its delay, and was counted as Tallyway's added wait before. That is no gain of the product's.

## Not done

| Option | Why not |
| --- | --- |
| Fewer idle blocks | It takes slack from the stall limit, and slows every start. |
| Asking for amendments, or enrolling gateways, less often | Each would save a few hundredths of a core, by the profile, and both bound how long a node acts on old settings. |
