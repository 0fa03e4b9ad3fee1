# Ids at any age

## The problem

Ten years are 150 billion ids, and each new one must be shown absent from all of them. They lay in RocksDB at 25 bytes each, which is 3.75 TB on every replica.
A Bloom filter on the heap hid the cost of a look-up, and was dropped after about 940 million ids, or 23 days of the design load.

The aim was one local read and 6 local bytes for an id, with the exact ids in object stores, and at most one new id in a million waiting for a store.

## The floors

A false match in a million among 2^37 ids needs 57.1 bits of hash, so a fingerprint has 58. A sorted set need not store the bits that its order implies, but pays about 2 more. Each entry must also say where the exact id is.
With blocks of 2^14 ids, that makes 58 + 2 - 14 = 46 bits **at any size**: what the order saves as the set grows, the block's number takes.

On this virtual disk a cold 4 KiB read takes 90 µs, and 15 to 30 µs of processor time, the less the more are in flight. A read of 512 bytes was no cheaper. So one read is the whole cost of a look-up.

## Two designs

| Design | How |
| --- | --- |
| In place | One file of pages. An id's page is read, changed and written back. |
| Tiers | Immutable sorted files in four tiers, of 4 million ids, 67 million, 4 billion and the rest. The first two have filters in memory. A full file is merged into those below it, one at a time. |

Both use the same pages, and find a fingerprint's page by arithmetic, so neither holds an index in memory.

Measured with 2 billion random fingerprints and direct reads, 16 in flight, on three cores of a busy machine. Ranges are over three runs. The programs are in [experiments/id-indexes](../experiments/id-indexes/README.md).

| For each new id | RocksDB, as before | In place | **Tiers** |
| --- | --- | --- | --- |
| Processor time, leader | 48 to 59 µs, without the write | 48 to 51 µs | **20 to 25 µs** |
| Processor time, follower | not measured | 48 to 51 µs | **1.2 µs** |
| Read on the leader | 16.6 to 22.7 KB | 4 KB | **4.2 KB**, in 1.02 reads |
| Written on each replica | not measured | 4,096 bytes | **280 bytes** |
| Ids a second, leader | 19,000 to 31,000 | 34,000 to 36,000 | **35,000 to 46,000** |
| Local bytes an id | 25 | 7.3 | **5.99** |

The old fingerprints were written straight into the third tier, and their volumes did not exist. Then 78 million ids went through the product's code, which included one whole merge into that tier.
RocksDB had three levels and filters of the true size, but shortened records, to fit the disk. The file that is changed in place could not grow, and had no guard against a torn page. Both shortcuts flatter the losers.

In place also makes every follower read, and cannot be hard-linked for a copy or a backup.

**Tiers are not quite flat.** Keeping one read at 150 billion would mean rewriting 900 GB for every 67 million new ids, or 13 KB an id on every replica. A fourth tier costs the leader a second read beyond 4 billion ids, and holds the writes to about 500 bytes an id.
That is arithmetic. The third tier has at most 26 GB, so a node with that much page cache is back at one read of the disk. No merge is larger than one file, which is 0.9 GB after ten years.

## A young log

From 0 to 60 million ids, with a durable point for each million. It counts all threads, and the check on the replica's loop.

| Processor time for an id | Leader | Follower |
| --- | --- | --- |
| RocksDB behind a filter on the heap, as before; one run, on a busier machine | 2.8 µs | 2.2 µs |
| Tiers, as first written, under a profiler | 1.14 to 1.23 µs | 0.58 to 0.86 µs |
| With a batch's memory fetched at once, smaller tables on the loop, and fewer checks in a merge | **0.82 to 0.95 µs** | **0.46 to 0.83 µs** |

The guess was that merging would be the largest cost. It was a third. Another third was misses of the cache, in the filters and the tables of new ids, which a short loop over the whole batch overlaps.

The heap holds two volumes of 18 MB, a few more while the merger is behind, and at most 143 MB of filters. Opening took 113 to 169 ms with 60 million ids, and 128 ms with 2 billion. The filters are then made again in the background.

## The exact ids

| Order in a volume | Bytes an id | Verdict |
| --- | --- | --- |
| By hash | about 20, since each needs its slot | Blocks could be small. But an old file of a million lines that is sent again would make a million requests. |
| **As the lane took them** | 16.0 in full batches, and 20 for single decisions | Chosen. That file makes 61 requests. |

The price is a block of 256 KB. A look-up of one old id at random takes about 0.3 ms of processor time, where a warm RocksDB took microseconds. Halving the block would cost one bit for each id, and pass 6 bytes.

Volumes begin at one replicated command, which also carries their key, and are cut by count. So replicas make the same objects, upload them once, and mend each other's.
Fingerprints are AES under that key. Without a key, a caller could search for ids that match, and make each wait for a store.

## The old ids

Release 0.2.1's records move into volumes of their own, half a million in each write, at 1.7 µs an id. They come in the order of their hashes, so an old file that is sent again reads a block for each id.
That takes 0.5 to 0.7 ms, or a request to a store. Sorting them by slot first would need an external sort that survives crashes, and was not built.

A cluster on three cores took 720,000 decisions on release 0.2.1, was upgraded, and took 2.8 million more. Its log was killed twice, and a third time with every replica's index deleted. Then 40,000 of the decisions were sent again, and got their first receipts.

| After 3.54 million decisions in lists, none paid | On the replica's own disk | In objects |
| --- | --- | --- |
| Fingerprints | 20 MiB | |
| Volumes | | 57 MiB |
| Locked keys | | 109 MiB |
| The book and the newest ids | 29 MiB | |
| The journal and the export | 34 MiB | |

## Crashes and damage

The old index could be ahead of the lane, and readers named a slot to hide that. Numbered ids cannot work so. Skipping those that are already there was considered, and would lose ids if a forced recovery went on with other commands.
So the lane's durable point holds the count of ids, and the index is cut back to it as it opens. Fingerprints that were ahead stay, as matches that no block confirms.

A bad page, a short file and a missing folder have one remedy. The merge that meets them notes the range that they may have held, no fingerprint in it counts as absent, and the volumes are read again for that range.

Two faults were found by the rig. Cutting back at first wrote to the index, so a replica whose index refused writes could no longer read it, and left service with windows open. The cut now goes with the next write.
And a merge that was repeated after a crash could choose the name of its own first result, which still waited to be deleted.

## Not done

- A cold read still costs the leader about 20 µs for each payment, which an empty log does not pay. Batched reads through io_uring might halve that.
- An added lane keeps the ids that it took from earlier lanes in RocksDB, at the old cost.
- Refilling one bad page reads every volume. A copy of a peer comes first.
- A command that was looked up over half a million ids ago may have the replica's loop read its own disk.
- False matches pass one in a million at 288 billion ids in one lane.
