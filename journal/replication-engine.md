# The replication engine: what MicroRaft does, and what surrounds it

The headline number is a p99 with two quorum syncs in it, and the whole system has to run under a
seeded simulator. MicroRaft 0.9 takes its clock, executor, store and transport from the caller, so it
can do both. The first plan was to implement those four interfaces and no more. Reading its source
showed that this was not enough. These findings come from the source; none was measured on its own.

| In MicroRaft 0.9 | Why it matters | What we do |
| --- | --- | --- |
| `flush` blocks the Raft thread | A stalled disk stops heartbeats, and the role's loop | The store returns at once. Votes, acknowledgements and the leader's own count wait for the sync. |
| One append in flight for each follower, resent after 1 s or more | Up to two round trips a commit; one lost message outlasts the election timeout | Its appends are dropped, and `Feed` pipelines within 8 MiB |
| A rejection steps back one entry, and never below the old match | A round trip for each missing entry; an emptied follower is stuck | Rejections carry a hint, and lower the record |
| The log is on the heap, sized by count | Commands run from 200 B to 1 MiB | Empty snapshots every 64 entries free its heap. Followers and the machine are fed from our own log. |
| With 4 or 6 voters it commits on half | Loses entries in a later change of members | It is told only what a true majority holds |
| Timeouts are whole seconds | Failover takes seconds | One of its seconds is one 25 ms tick. A stalled node passes no ticks, so it blames nobody. |
| A task that throws is logged and forgotten | Half-changed state | The node halts |

So MicroRaft keeps elections, log matching and the commit and membership rules, and we reach into its
`impl` package to do it (`consensus/`, about 500 lines). An upgrade of the library needs that package
read again. It is a fair question whether a Raft of our own would now be smaller; it was not tried.

## Measured

`scripts/bench-replication`: three processes on one 32-vCPU virtual machine, mutual TLS, every entry
synced, open loop, from when an item was due until it was applied on the leader. **Other work kept the
load average between 40 and 60**, so the tails measure that as much as the engine. Quieter figures
are in [the comparison with Ratis](ratis-or-microraft.md). A flight recording of a further run showed `fdatasync` taking 20 to 50 ms in all
three processes at the same instants, and one collector pause over 15 ms.

| Load | p50, ms | p99, ms |
| --- | --- | --- |
| 6,000/s of 200 B, six runs of 10 s | 0.61 to 1.24 | 5.0, 5.6, 6.5, 14, 46, 60 |
| 60,000/s of 200 B, two runs | 0.73, 1.01 | 5.1, 39 |
| 150 MB/s in items of 50 kB | 0.73 | 6.3 |
| 150 MB/s in items of 1 MB | 3.5 | 16 |
| 6,000/s while a follower copies 2 GiB (serving after 12.9 s, throttled to 200 MiB/s) | 1.15 | 12 |

**Syncing on the loop** saves two thread hops, so it looked like a gain at low rates. Run side by side
with the writer thread (`Runnable::run` as the writer in `Replications`), its p50 at 6,000/s was 1.73 to
2.17 ms against 0.89 to 1.24. While the loop syncs it reads no acknowledgement and sends no entry. The
writer thread stays.

## Failover

Until another node has committed in its own term, ten times each:

| The leader is | ms |
| --- | --- |
| killed | 83 to 199, median 100; an earlier ten, 104 to 137 |
| frozen | 283 to 318 |
| sent SIGTERM | 34 to 94, median 45 |

These include a JVM that has never led before. On the whole cluster at 3,000 payments a second, for log,
ledger and board, a new leader showed in `/health` 90 to 180 ms after a kill, 320 to 350 ms after a
freeze and 20 to 40 ms after SIGTERM.

Three faults were found on the way:

- **Split votes.** Followers that share a heartbeat time out together, and in the simulator both stood.
  A node that gives a pre-vote now holds back its own bid for four ticks, and the name breaks a tie.
- **Hand-overs of 450 to 500 ms**, 4 of the first 10. The first guess was a connection still waiting to
  redial. A trace showed a node bidding at its next tick just after it had voted, and unseating the
  winner. It now holds back after any rise of the term, and the old leader stays until its successor has
  committed. The slow case did not recur in the next 10, but nor did it in the traced run before the
  fix, so the link is reasoned.
- **A cut-off candidate** raised its term for ever, because MicroRaft repeats the vote and not the
  pre-vote. Found by reading. It now goes back to the pre-vote.

With all 19 nodes and the load generator pinned to two of those busy cores for 25 s, there was one
election that nobody asked for, on the board, within a second of its first.
