# The counts: a log of changes, and a sweep

**The problem.** [On disk](counts-on-disk.md), the counts cost 22 µs and 1 KB of writes a decision on each of five nodes, which [cut lists by a third](cost-of-the-fixes.md).
Each decision read its bucket twice and wrote it once. Each save wrote every tile that had changed, and a watch saves after every window.

## The floor

The root fixes the hashing. With 9 million accounts that is 2.9 µs a decision in windows of 6,000, and 0.8 in windows of 400,000. At 200 million each bucket adds 5 µs. A map that is not in memory adds a read, or about 1 µs from the page cache.

Writes have a floor too, once the heap is bounded. A change takes 38 bytes to record, and its bucket's hash 32 more, without which a restart must read every bucket that changed.
Sixty megabytes hold about a million changed rows, so the map must absorb its changes once in two million decisions. At 9 million accounts that is 240 bytes a decision, or by arithmetic half of that with a second read.
**So the goal of 100 bytes is out of this design's reach.** More levels would write less, and each costs every decision another read.

## The choice

- A change goes to memory and to an append-only log. A sweep goes round the 32,768 lowest tiles, one round for each 128 MiB of log. It reads a tile's buckets in one call, and writes them with about 55 changes laid over them.
- The sweep moves after each seal, as far as that seal's changes pay for. So its writes are even, every stream is freed from the front in order, and the old cleaner is gone.
- Above 11 million accounts, a round writes patches, and a whole tile only every few rounds: every 14th at 200 million.
- A map of under 5,000 accounts, and a bulk load in tag order, are written at once.
- A bucket is hashed when it is first read, in place of the stamps that records carried.
- Open accounts lie in flat tables. Undo records are keyed one level higher, so a window makes about 1,000 and not 27,000.

Not built: mapping the files into memory, since a page fault in Java code holds up every thread at the next collection; and chains of changes for each tile, which by arithmetic take a million reads after a restart.

## Figures

`experiments/counts-layouts`, 9 million accounts, single runs on **three cores of a machine with a load average of 45 to 270**. They include hashing the leaves, and 34 bytes of their hashes.
Each cell is µs of processor time and bytes written, for one decision. The first three rows ran side by side. The last three ran in turn, the later two under a profiler.

| Decisions in a window | 6,000 | 55,000 | 300,000 |
| --- | --- | --- | --- |
| the heap map of 0.2.1 | 4.1, 174 | 3.0, 130 | |
| base and patch | 27.7, 1,375 | 23.2, 644 | |
| **log and sweep** | 13.8, 694 | 9.7, 371 | |
| base and patch | 30.6, 1,140 | 19.0, 559 | 18.7, 353 |
| with the log, the sweep and fewer undo records | 17.3, 860 | 13.1, 430 | 10.4, 347 |
| also flat tables, one read for fetch and seal, and overlapped cache misses | 13.7, 772 | 8.6, 395 | 7.4, 344 |

The parts of those two steps were not timed one by one. **The cost has halved, and is still three times the heap map's. The goal of 2 to 3 µs is missed.**
In the last row's run, a quarter of the time was in the kernel, and a tenth in the collector. Of the Java time, hashing took 31%, and most of the rest lay in accessors that miss the cache.
The next thing to try is to keep the swept buckets in memory where the heap has room, which ends the read.

With 200 million accounts and a 2 GB heap, from the page cache, in the sweep's first round and a half:

| | Base and patch, an earlier run | Log and sweep |
| --- | --- | --- |
| a window of 55,000, numbered and sealed in turn | 1.4 to 1.5 s | 1.0 to 1.2 s, of which the seal takes 0.35 |
| µs a decision, at 55,000 and 6,000 a window | 42 to 49; 61 to 65 | 28 to 38; 33 |
| bytes written at 6,000 a window | 1,024 to 3,467 | 883; by arithmetic 300 more once the patches are full |
| live heap; files | 106 to 155 MB; 15 GB | 185 MB; 10 GB |

## What it costs

**Opening reads the log back,** where it used to read nothing. A full log is as long at any number of accounts. On one thread, opening took 1.6 s with 9 million, and 2.9 s warm or 4.9 s cold with 200 million, against 0.4 s when empty.
Several threads now share the work. With 9 million they took 1.2 to 2.1 s on cores that were already full, so no gain is shown yet. A whole lane's restart was not measured, and probably misses 1.2 times an empty one.

**A bad record in the log loses the whole map,** which is then borrowed as if its files were deleted. Skipping the record would leave a stale row under a later, correct hash. The scrub reads the log, and hurries a round of the sweep if it meets one.

## The watch's index

A wrong guess was that the buckets and tiles were all of the writes. The undo records lie in RocksDB, and each flush makes a table whose keys span them all, so every fourth flush rewrites the store's top level, of up to 256 MB. A watch flushed every second.
That is reasoned from the store's settings, and is a second suspect for the stall of 6 s. A watch now syncs RocksDB's log in place of a flush. Epochs are 64 windows long and run newest first, so that a new table spans no old epoch.

The watch's check of spent slots now reads the stored leaf hashes, where it read and hashed every entry again. The scrub of a young map took 4% of a replica's time, since it was paced by bytes and not by reads. None of these was timed alone.
