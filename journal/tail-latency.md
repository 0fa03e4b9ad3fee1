# The p99 at 6,000 a second

The commit to compare with is tag `baseline`, `fa6155a9da79257207154cdd02e4dd13adae17b1`. It pays end
to end, but its one 300 s run, on 8 cores, had refusals: see `separate-machines.md`.

**Problem.** On 32 otherwise idle cores the baseline's p99 was 600 to 980 ms on a new cluster and 59
to 192 ms on a warm one. PostgreSQL's is 4.5. Printing each second's p50 and p99 showed three separate
things: a cold start, a slow median, and stalls. Each figure below is one run of 10 to 20 s on a
shared host, unless it says otherwise, so differences under a third mean little.

## The cold start

A new cluster queued for 1 to 3 s during its first 4 to 15 s, while ten JVMs compiled.

| Tried | First seconds' p50, ms | Verdict |
| --- | --- | --- |
| only the nodes' own warm-up of JSON and cryptography | 997, 519, 50, 18 | misses HTTP, TLS, Raft and the stores |
| ahead-of-time profiles recorded under load, one cache a role | 782, 174, 19, 8 | too little for a training run in the build |
| a twin of each node in a scratch deployment, loaded by `up` | 22 to 350, then 5 to 170 | right idea, but two-humped |
| the same, with the twin leading in the process that really leads, and the generator connected first | 2.3, 1.9, 2.0 | kept |

The two humps were the clue: a follower's process never runs the leader's code. The last step changed
two things at once, on a different machine, so their shares are unknown. `up` takes 18 s instead of
8. It helps a local cluster only: a node that restarts or takes over in production is still cold,
which is the likely cause of the long first failovers in `separate-machines.md`.

## The median

A payment crosses threads about 26 times, and in a virtual machine a wake-up costs more than the work.

| Tried | p50 | p99 |
| --- | --- | --- |
| 4 loops for each HTTP server | 9.6 | still in a backlog |
| 1 or 2 loops | 5.5 | 21 |
| and poll for 1 ms before sleeping (ZGC) | 3.6 | 12.6 |
| and yield between looks | 2.8 | 10.0 |
| the quick compiler only | 11.4 | 85 |

Polling nearly doubles the nodes' CPU at this rate (10 s to 19 s for each second, three runs each).
It is off under 8 processors, and backs off when a look is put aside.

## The stalls

About 240 syncs in 9 s took over 2.5 ms.

- **Wrong guess: large background syncs.** Syncing archives in 128 KiB pieces changed nothing (235
  against 236 without), nor did moving the watches' and the board's files to memory (233). Removed.
- **Wrong guess: filling log files.** Preparing five at the start left the count as it was. It stays,
  since it takes that work off the first seconds.
- **The scheduler.** With every background thread in the idle class the count fell to 21. A thread
  that wakes was sitting out a sealer's or compiler's 3 ms turn. The idle class is unsafe, since a busy
  machine would starve the seal and cost the bond. Short turns for the payment threads are safe, and
  cut stalls over 5 ms from 55 to 6, but not those under it. Real-time priority gave a p99 of 48 ms.
- **Collectors.** G1 stopped the log's leader 20 times in 12 s for 6.6 ms each. The receipt's p99 was
  7.8 ms under G1 and 4.2 under ZGC. ZGC on all ten nodes takes the cluster to 8 GiB, so only the log has it.
  Shenandoah gave 9.7 ms overall but took 10.8 GB; a 600 MB young generation gave 12.1 and 12.8 GB.
- **Work once a second.** With all data in memory the p50 was 0.8 ms and the p99 still 8.9. Holds that
  all return at the vouch were blamed first; a fixed wait spreads them, but the p99 stayed near 11. The
  ledger also checked a whole second's claims in one step on its loop, and now takes a run at a time.
  That step's own gain was not isolated.

## Result

14.5 to 20.1 ms against PostgreSQL's 4.5 and 5.2, alternately. On another 32-core machine, two short
runs gave 7.8 and 8.6. The goal is missed by about seven times.

Next: keep sealing, auditing and compiling on processors of their own; let the third replica sync
lazily; and move holds off the loops that serve single payments.
