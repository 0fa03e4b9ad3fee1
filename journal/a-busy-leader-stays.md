# One fault, one change of leader

## The problem

Each change of leader makes a lane repeat all that is at the banks, on a replica whose code may be cold. One fault often made several.

| Seen | Where | Cause |
| --- | --- | --- |
| 3 to 7 elections after a power cut | the simulator, and real processes | Heartbeats left from the loop that was buried in the backlog. |
| A move "since this node is far", 2 to 11 s after a frozen leader | five replicas on three sites | The election had gone to a distant site. |
| Two moves to a distant site and back | the same | The callers' mean distance swung as backlogs drained. |
| A ledger that handed over every 10 to 60 s "since this node is slow" | the same, with no fault | Its one loop was full in bursts, while most of its processors were idle. |
| A follower ready 1.3 s after its port opened, and the leader only after 4.5 s | the same, after a power cut | Only the newest log can be elected, and that replica had the most to apply again. |

## Busy is not lost

| Option | Verdict |
| --- | --- |
| A longer election timeout | A frozen leader would cost that much more. It already doubled under strain, and that was not enough. |
| Raft on a loop of its own | The cure in principle. But every role's machine reads the replica's state without locks. |
| **Notices from another thread** | Chosen. While the loop is 50 ms late, the thread that carries copies says "busy, in this term", on connections of its own. |

A notice only restarts a timer, so no rule of safety changed. Followers send them too, since a leader steps down when it does not hear a majority.
They end after 2 s, because a loop that waits on a dead disk looks just like a busy one. That fault now costs 2.3 s where it cost 0.3.

The timeout also doubled whenever a follower's own loop ran late, which a payday file can cause. It now doubles only when the other thread is late too, which means that processors are short.

Alone, on the old path and with the engine's queue, the notices took a power cut at 4,800 a second from 6, 7 and 8 changes of leader to 3, 3 and 5, and its stall from 45 to 54 s to 38 to 45.
With the new path it is one change in each of five seeds.

## The right successor

**The guess was that elections are fair,** so that a distant winner was bad luck. They were biased against the right node. The follower beside the leader misses it first.
Its pre-vote reaches the other sites while they still hear the leader, and is refused. MicroRaft asks again after 150 ms or more, and by then a distant follower has stood.

Holding the others back for 100 ms was tried first, and failed in two seeds of eight for that reason. Now a follower asks again at each of its next three ticks, and the others stand aside.
All eight seeds then elect the replica beside the callers within 450 ms.

The leader says who is well placed, in the readings that followers already fetch. A follower stands aside only for one that has answered in the last 200 ms, so a site that is cut off as a whole delays nobody.

## Moves that are not worth it

- A leader whose loop works 60% of the time is never called slow. The older excuse needed 40% of all processors, and ended at 180 ms.
- A move towards callers who are not beside the other replica either takes 30 s of evidence, not 1.5.
- Callers report their shortest round trip of the last minute, not of the last second or two.

The first two have tests. With all three, each of three faults at full size made one election. The log's lead still moved twice afterwards: once back to the callers' site when its cut had healed,
and once "since this node is slow", 15 s after an election, on machines whose host withheld up to half of their processors.

## After a restart

A replica persisted every 10 s or 256 MiB, each at its own moment. At 41,000 decisions a second the unlucky one applied its log for 3 s longer than the lucky one.

| Option | Verdict |
| --- | --- |
| Let only a replica that has caught up stand | No use. After a roll call only the newest log may stand, and that rule is one of safety. |
| **The winner hands over** to one that serves, if it has over 0.3 s to go | Chosen. It has not led yet, so nothing is repeated. |
| **Persist after 32 MiB** | Chosen. That is about 2 s of the target's load, and changes nothing at 6,000 a second. |

With the second, three replicas at 26,000 a second on one machine were all ready 2.5, 2.8 and 3.3 s after their start, against 3.0, 3.3 and 3.5 s. The whole run's processor time did not change.
