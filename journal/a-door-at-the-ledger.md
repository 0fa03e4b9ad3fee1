# A door at the ledger

**Problem.** A shard that could not keep up did not slow down: it stopped paying. This was seen three ways.

- A lane with 200 million accounts once paid almost nothing for half a minute after the ledger changed leader, with idle processors.
- With commits of up to 12 s on a shared disk, a cluster paid 41 a second of 3,000.
- On 28 machines with 300 gateways, the ledger changed leader 81 times in five minutes, and never recovered.

## Reproduced

| Trial | Before | With the door |
| --- | --- | --- |
| Simulator, 4,000 cash-outs a second, and a ledger ten times slower for 15 s: `scripts/simulate 1 --load 4000 --fault SLOW_LEDGER` | longest stall 70 s, and 56 s once the log had its dispatcher. Nothing was paid until 54 s after the slowness had ended. | 19 s, and the lane caught up 10 s after it |
| Real processes on four cores, the ledger's three replicas run with `-Xint`, 3,000 a second offered | 0 paid in 30 s, and 610,000 `ledger_unreachable` | 1,305 a second, and no second under 450 |

These are single runs, with no wrong answer in any. The real pair differs by the first five changes below, and by a few minutes of others' changes. The simulator's pair also differs by the log's new intake.

**The cause is a loop.** A gateway gave up on a call after 1.5 s without word of a leader, or 6.5 s with it. It then released the claim, and the log presented the row again under a new attempt.
The ledger still did all three: the old claim, the release and the new claim. They lay unseen in its sockets and its loop's queue, so each turn of the loop grew longer, until its heartbeats were late and it lost the lead.
Every open call then went to the successor too. In the simulator the gateways sent up to twenty times the usual bytes of claims, and no grant came back in time. Only the ledger's one loop is busy in this state, which fits the idle processors.
**That the half minute of the first report was this loop is a guess.** It was not seen again on that log.

## What was built

| Change | Why | Gain by itself |
| --- | --- | --- |
| **`Door`, on a loop of its own** | Claims wait where they can be seen and cost nothing. What has waited half of a grant's life is turned away unread. | The table above, with the next four. |
| **The gateways' connections on that loop** | TLS, pings and handshakes of hundreds of gateways ran between Raft's heartbeats. A connection lives on the loop of its first call, so gateways ask `ledger.serves` where watches ask `ledger.leads`. Witnesses stay on the main loop, which spares each grant two hand-overs. | Not measured apart. |
| **One connection from a gateway to each replica** | Each of a gateway's loops had its own, and its own search for the leader. | From about 2,600 at a replica to 600, by count, with the one that asks about pins. It costs 5 µs a payment at 3,000 to 4,000 a second, for the hand-over and the sockets' work that moved with it. |
| **No search while the leader answers** | Any call over 100 ms old asked all replicas who leads, every 25 ms. Across sites most calls are that old. | Not measured apart. |
| **A call that the door turns away ends** | It raced with the next search, and could be sent again to wait as long. | Not measured apart. |
| **`Setups` keeps its answers** | Each enrolment read all 300 gateways' banks, for each of 14 banks. It was 28% of the leader's Java time at full size. | 1,800 to 2,000 µs a call became 9 to 15. |
| **Sweeps pass over quiet runs** | Ten sweeps a second each walked every claim that was at a bank: 33% of the same profile. A run whose longest silence is *s* has nothing overdue for 2 s − *s*. | 12.4 to 13.1 ms a sweep became 0.9 to 1.0, with 23,000 a second at banks that take a second. |
| **Young grants are not read again** | Each tick hashed the leaves of every call that waited for its witness. | 2 to 3% of the loop, by profile. |
| **Attended slots go as runs** | They go to every replica seven times a second. | Not measured. |

The two gains in microseconds are the processor time of one thread that drives those classes alone, old and new in turn, twice. With them, the leader's loop should fall from 0.51 cores at 23,000 a second to between 0.2 and 0.3. That is arithmetic.

## Options for the limit

| Option | Verdict |
| --- | --- |
| A fixed number of bytes | A slow disk needs megabytes in flight, and a cold leader cannot bear them. |
| A window at each gateway, by the claim's round trip | A round trip does not tell a slow disk from a queue, so it would starve the first. And hundreds of least windows add up. |
| **The time that a call lies in the replica's queue** | Chosen. Syncs and distance do not lengthen it, and too much work does. |
| Longer grants | A grant's life bounds when a person may rule on a claim. |

The three that were rejected were only reasoned about.

## Faults now, in the simulator

At 4,000 cash-outs a second and banks that take 1 s, two seeds each:

| Fault | Longest stall, s | Floor, s |
| --- | --- | --- |
| The ledger's leader freezes | 0.52, 0.53 | 0.4, one election |
| The whole ledger stands still for 3 s | 3.55, 3.68 | 3 |
| The busiest gateway freezes | 1.21, 1.34 (2.34 before the log's own link) | 0.6, and the bank's time that a fenced transfer had used |

On real processes, at 600 a second with keyed banks on a crowded machine, the same three faults cost 0.9, 3.4 and 0.9 s in one run.

## What stands in the way

- **A shard whose commits take over 6.5 s still pays nothing,** since every grant is too old. The door only keeps load from causing that. A grant's life counts from the claim's leaving, as only that is sure to lie before any replica's count of the 10 s after which a person may rule. A cure must let a gateway renew a grant without a commit, and order that against a ruling on its way. That was reasoned about, and not tried.
- **The interpreted ledger still changed leader seven times.** Its followers were too slow to answer in time, and the door sees only the leader's queue.
- **A frozen leader costs a second half second when it thaws,** in the simulator. It is probably the leader's work of feeding it, and was not traced.
