# The archive's layout

An archive must take 300,000 entries a second, prove any of a billion slots in a few reads, list one
account's entries, and age by 31 million windows a year without its heap or its file count following.

This is the form of the recent windows. Older ones are now [packed into objects](history-in-objects.md).

## Choices

**Tiles of 32.** Only every fifth level of a tree is stored. By arithmetic, tiles of 256 (the usual
size in transparency logs) cost about 640 hashes a proof within a window alone, and tiles of 16 cost
35.6 bytes a leaf with their headers. Tiles of 32 measured 33.8 bytes a leaf. A leaf tile also says where
its 32 entries lie, so there is no index by slot. Within a window of 6,000, a proof reads the window's
row, its record, one run of entries and up to five tiles; above it, one or two tiles for each factor of 32 in
the number of windows.

**A chain in place of an index.** A RocksDB write for every (tag, ordinal) would double the log's index
traffic. Each entry links to its account's previous one instead, and the counts map holds the newest link.
A bare chain would make an entry demand on a busy account walk a million links, so every 32nd ordinal is
written to RocksDB. After 6.6 million entries with bodies, that index was 0.6 MB. The full index was not built.

**The manifest lives in that RocksDB**, written after the streams are synced. One flush then makes both
the index and the recovery point durable, and no second atomic-file mechanism is needed.

**Shared files are never written.** An export is hard links, and opening normally cuts a stream back to
its manifest, which would cut the source's file too. So a node that finds a second link starts a new file.
The same rule lets many nodes start from one preloaded set.

## Measured

`ArchiveBenchmark` in the archive's tests, on a shared 32-vCPU Zen 4 machine with load averages from
4 to 11, page cache warm, 4 GiB of heap. Ranges are two runs; read rates include checking each answer.

| With 9 million subjects | |
| --- | --- |
| entries a second: numbered and appended on one thread, sealed and synced on two more | 415,000 to 478,000 |
| an ordinal; an append | 0.8 to 0.9 µs; 1.2 to 1.4 µs |
| seal of 6,000; of 300,000 | 38 to 40 ms; 470 to 540 ms |
| reopening | 2.2 s |
| heap after reopening | 497 MB |
| slot proofs a second, one thread, 150 windows | 21,000 to 23,000 |
| a statement page of 1,000 entries | 27 to 30 ms |
| entries a second in a watch's pages, built and verified on one thread | 810,000 to 960,000 |

With 2 million void windows and 300,000 subjects, an archive had 18 files beside its index, 660 MB of
them for the windows. It reopened in 0.5 s, and one thread made 14,000 proofs a second. Leaves kept as
hashes only go in at 3.1 million a second when a window of a million touches 9,000 subjects, and at about
0.4 million when every leaf is a new subject. A billion leaves and a cold cache were not measured here.

On a real two-lane cluster of 100,000 decisions, an independent RFC 6962 check in Python accepted 45,000
proofs a second from one log node in requests of 100 (half of them forwarded), 76,000 in requests of 10,000,
and 38,000 from a watch. `prove` took 6.8 s for the 100,000 receipts.

## What the tests found

A test flips a bit in each file and expects the damage to be reported. It failed for the tiles: the top
tiles of a small window were stored, and no proof ever read them. They are no longer stored. The wider
lesson was that most history is never read, so damage would sit until a demand needed it, and would be
copied to any peer that caught up meanwhile. Hence the scrub. With a bit flipped in a log replica's and a
watch's entries under 3,000 payments a second, both found it unasked within a pass; the replica was
serving from a peer's copy 0.2 s later, and none of 135,000 payments was wrong or refused. The slowest of
those waited 1.2 s, on a machine whose load average was above 50, so the repair's own cost is not known.

A scrub narrows the gap without closing it: a state transfer does not check the records that it copies,
and the receiver's own scrub finds any damage later.
