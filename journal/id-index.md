# One slot for each id, without a disk read in the state machine

The store behind this was later replaced; see [ids at any age](ids-at-any-age.md). The look-up on the front threads stays.

## Problem

Every decision needs a look-up of its id among hundreds of millions, and the answer must be the same
on every replica. Done in the state machine, that is a RocksDB read on the one thread that also runs
Raft: about 1 µs warm (measured), and a disk read whenever a filter is wrong or not cached. Followers
would pay it too.

## Options

| Option | Verdict |
| --- | --- |
| Look up in the state machine, after a front thread has warmed the cache | Reasoned, not built. It keeps the 1 µs on every replica's loop, and nobody warms a follower. |
| Look up on the front thread, and put the finding in the command | Chosen. |

The command says "none of these ids has a slot below S". That is a fact about committed history, so
it is true on every replica, whoever leads. The machine checks only the ids from S on, which it has in
two flat arrays of 131,072 ids. If S is older than those, it reads the store after all, so the result
never depends on how much is in memory. In a profile of the leader at 84,000 decisions a second, the
id check was 8 of the loop's 61 samples.

A repeat is found on the front thread and never reaches Raft. It is answered by signing its batch
again from the archive. Storing signatures instead would cost 64 bytes a batch, which at low rates is
64 a decision, and would make followers sign. The price is that old signing keys must be kept.

## The index may be ahead

RocksDB flushes when it likes, so after a crash the index can know ids that the archive has lost. A
replayed command would then take its own decisions for repeats. So every read names a slot, and
placements from there on do not exist. The index must never be behind, so each write and each persist
goes through the index's thread first and the archive's second.

## The write

Writing the index was the lane's narrowest serial stage. CPU time for each decision on the leader, with
100 a request, on a 32-core machine at a load average of 70 from other work:

| Threads | µs |
| --- | --- |
| encrypt, look up, sign (a pool) | 10.2 |
| HTTP and JSON (4 loops) | 4.9 |
| **id index** | **3.6** |
| replica's loop | 2.8 |
| archive | 1.7 |
| seals | 1.7 |

That run reached 118,000 a second with a Python client, and a later one at a load of 39 reached
111,000. The guess was that sorted writes would be
cheaper. They were not. With 2.5 million random keys, and the same load on the machine:

| Keys in a write | Memtable | Write, µs | Miss, µs |
| --- | --- | --- | --- |
| 512 (first and last run) | 64 MiB | 2.4 and 2.9 | 0.9 and 1.0 |
| 512, sorted | 64 MiB | 3.4 | 1.1 |
| 4,096, sorted | 64 MiB | 2.7 | 1.3 |
| 16,384, sorted | 64 MiB | 2.2 | 1.0 |
| 512 | 16 MiB | 2.0 | 2.8 |
| 4,096, sorted | 16 MiB | 1.7 | 3.0 |

Sorting gains no more than the noise, and a small memtable loses on look-ups what it gains on writes,
so nothing changed then.

## Gathering

On a quieter machine the write was still 18% of the log's processor time. The lots above had been too small: 16,384
sorted keys are still far apart in a memtable of a million. Up to 524,288 new ids now gather in a flat table of 24 MB,
which readers consult too, and go to the store in key order. A persist writes them out first, so the index is never
behind. The writer is now 3.5% of a leader's time and 10% of a follower's, and the look-up is the larger cost.
