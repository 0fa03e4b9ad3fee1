# What an idle cluster costs, and why it stays

**Problem.** An idle board took 0.6 cores, and an idle cluster 1.3 to 1.5. The goal was 0.4 times that, with failover as quick as before. **It is missed:** one change took about 9% off the board.

## Where it goes

A default cluster of 19 nodes ran on four cores of a busy machine, with only the quick compiler. Each thread's time and its turns on a processor were read from the kernel for 15 s, from 20 s after the start.

| Role | ms a second, without the compiler | Its busiest threads: ms; turns a second |
| --- | --- | --- |
| 7 board nodes | 438, 448 | main loop 304; 690. Public HTTP 52; 190. Polling for amendments 25; 38. |
| 3 log replicas | 200, 205 | main loop 74; 320. Forwarding 29; 140. Following the board 28; 60. |
| 3 ledger replicas | 141, 146 | main loop 118; 485 |
| 2 watches | 94, 96 | main loop 30; 80. Witnessing 22; 185. |
| 3 gateways | 81, 85 | main loop 46; 130. Their own loops 20; 115. |

A turn costs 0.1 to 0.5 ms in every role, whatever it does, as [cold caches](cost-of-waking.md) would have it. A board node's profile is flat: drawing consequences from stances is 26%, reading messages 16%, and signatures, which lie within those, 14%.
So the cost follows the 3,000 or so turns a second, and the goal needs three fifths of them gone in every role.

## What was tried

Each is one run of [one build with switches](../experiments/resting-board), between the two runs above.

| Change | Blocks a second | Board, ms | All, with the compiler | Kept |
| --- | --- | --- | --- | --- |
| none | 4.9 | 438, 448 | 1,051, 1,082 | |
| A block that is decided cancels its 150 ms wait for dissent. The main loops' turns fell from 690 to 616. | 4.9 | 403 | 986 | yes |
| 450 ms between idle blocks, for 250 | 3.5 | 402 | 969 | no |
| 2 s between polls for amendments, for 0.5 | 4.9 | 416 | 1,017 | no |
| all three | 3.9 | 401 | 954 | no |

Roles that a change cannot touch moved by up to 7% between runs, so the first row's gain is only just outside the noise. Its count of turns is the better evidence.

**The wrong guess** was that halving the idle blocks would nearly halve the board. An idle lane still seals a window each second, and a follower whose word on a block no longer serves as its heartbeat sends heartbeats to all six instead. The main loops' turns rose, to 735.
The longer gap would also age certificates by 0.2 s before a failover, and the slower poll lets a node act on old settings for 2 s. A tenth is not worth either.

## What stands in the way

Seven parties that notice a silence of 0.5 s send at least 42 messages in each 0.35 s, and each block takes three such rounds. The heartbeats of Raft and of the witnesses are the like.

| To get to 0.4 times | It needs |
| --- | --- |
| Followers that send heartbeats only to the leader | Another way to choose a successor that is in touch, which a liar cannot steer |
| An idle lane that keeps an empty window open for 10 s | Statements and vouches that are that much older on a quiet log |
| Gateways and watches that a shard calls when it has news | New peer methods, in place of about 35 polls a second at each replica |

A party with a machine of its own pays 0.06 cores, so only a local cluster would notice.
