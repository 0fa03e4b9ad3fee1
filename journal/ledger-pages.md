# The ledger keeps claims in pages

**Problem.** One thread applies a shard's commands. At 300,000 payments a second it has 3.3 µs for
a claim, its outcome, its check and its shrinking together. A settled claim must end up under 2 bytes,
and the heap must stay flat even while no watch checks anything.

A shrunk claim also keeps its bank, in up to four more bits; see [reconciling.md](reconciling.md). The
figures below were measured without them.

## The store

Both layouts were built over the same RocksDB settings and run on one thread: 12.3 million claims in
batches of 128, each claimed, settled, checked and shrunk (`experiments/ledger-store/StoreRace.java`).
One run each, on a 32-core machine with a load average near 45.

| Layout | Claims a second | CPU, with compaction | Tables 10 s later, bytes a claim |
| --- | --- | --- | --- |
| A key for each claim, reads and writes batched | 306,000 | 65 s | 7.3 (deleted keys not yet compacted) |
| **A page for each 1,024 slots, written back** | 3,263,000 | 13 s | 0.27 |

A key for each claim would use the whole thread before Raft got any. With pages, a claim changes an
object in a cache, and changed pages go to the store in lots (at first of 32: see [throughput](throughput.md)), in one batch with the applied index.
The Raft log is the only write-ahead log. The cache holds 1,024 pages.

The price is that a quiet window costs a key and a page, about 15 bytes plus the store's overhead, so at
a few claims a window the figure is over 2 bytes. It is then a few dozen bytes a second.

## The evidence

A claim must keep the receipt's public part, about 470 bytes, which at 300,000 a second is 140 MB/s
through Raft (arithmetic). Receipts of one batch share a header and most of their paths, so a gateway
packs them: under 86 bytes each for a whole batch of 100. The ledger stores the pack unread, and opens it
only for a conflict or a contradiction. That is also why shards take runs of slots and not single ones.

## Receipts wait in memory

A watch checks most claims within two seconds, and their packs are then deleted. RocksDB had been writing, flushing and
compacting each one for nothing, and its flushes delayed the Raft log's syncs. Packs now wait in memory, up to 48 MB,
and only what is left at a persist is written, off the loop. The Raft log still holds them until then. With that,
RocksDB took about 4.5 of the three ledgers' 18 microseconds a listed payment.

## The check fell behind

`experiments/ledger-store/LedgerLoad.java` drives three real replicas, with syncs and TLS, as hard as
they go (same machine, load average near 40). Its claims come 128 to a pack.

| Claims in a page of the check | Granted a second | Checked a second | State on disk at the end |
| --- | --- | --- | --- |
| 4,096 | 330,000 to 413,000 | 95,000 to 118,000 | 1.1 GB after 30 s |
| **32,768** | 468,000 to 482,000 once warm | 472,000 to 492,000 | 68 MB after 40 s |

The small page was chosen to keep the loop's pauses short, and that was a wrong guess: each page takes
two trips through the same queue as the claims, so the check's rate was the page size over the queue's
delay. Only a page with contradictions is now cut short, since those are slow to copy out. With the
check falling behind or absent, the live heap stayed at 100 to 120 MB; with it keeping up, 45 MB.

The ledger, not the watch, holds the position of the check. So a watch keeps nothing, several share the
work, and one that crashes before its evidence is filed simply meets the same claims again.

A leaderless ledger, with write-once claims on intersecting quorums, is compared in
[leaderless-ledger.md](leaderless-ledger.md).
