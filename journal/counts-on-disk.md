# The counts on disk

The way that buckets and tiles are written has since been [replaced](counts-log-and-sweep.md). Commit 8d11cbca has the design below.

**The problem.** Every log replica and watch held 55 bytes of heap for each account of each lane, and read them all before its first seal. With 50 million accounts that is 2.6 GB, and 8 to 13 s on four
cores, of the 26 s that a seal may wait. The target is 200 million. Damage to the journal could only be mended by reading all history, and what a seal replaced was forgotten within a minute.

The public root fixes the shape: 2^20 buckets, each hashed whole. At 200 million accounts a bucket has 190 rows, or 9 KB. So each decision must read 9 KB and hash 7.6 KB, whatever the layout. The layout decides what it writes.

## Layouts

`experiments/counts-layouts` ran each with 50 million accounts, a tenth of the traffic on 1,000 of them. Each figure is from one run on four cores of a 32-core machine with a **load average of 60 to 100**,
so only large differences mean anything. The RocksDB layouts keep no tree, no undo records and no leaf hashes, which flatters them. The other two write 34 bytes of leaf hashes a decision.

| | Heap (0.2.1) | RocksDB, a key an account | RocksDB, a key a bucket | **Base and patch** |
| --- | --- | --- | --- | --- |
| processor time a decision, 6,000 a window | 6.8 µs | 65 µs | 63 µs | 26 µs |
| the same, 55,000 a window | 6.2 µs | 77 µs | 56 µs | 21 µs |
| bytes written a decision, 6,000 a window | 81 | 108 | 6,704 | 887 |
| a seal of 55,000 | 256 ms | 882 ms | 484 ms | 328 ms |
| opening, from a cold disk | 13.1 s | 0.3 s | 0.2 s | 0.3 s |
| then 60,000 decisions and their seal | 0.5 s | 4.9 s | 2.4 s | 2.9 s |
| live heap | 2,626 MB | 3 MB, and a 512 MB cache | the same | 137 MB |

A key for each account writes least, but a seal must scan each bucket row by row, and that grows with the accounts. A key for each bucket rewrites the whole bucket, and compaction does so again.
With either, one bad block makes RocksDB refuse every write. A paged file that is changed in place was not built: it needs a second write to survive a crash, and cannot be copied by hard links, as every repair and backup is.

**The choice.** Two append-only streams.

- A bucket is a base and at most one patch, which has every row changed since. It becomes a base again when its patches have cost as much as one. The oldest bases move to the back, which keeps the stream near 1.5 times the map.
- A tile has the hashes and places of 32 children. It is read when first needed, checked against its parent, and kept. Changed tiles are written at each save.
- One table holds the accounts of unsealed windows, for the loop and the writer alike. The replica asks its machine to *prepare* a command, and up to 256 behind it, before applying it.
- The manifest says whether the open window is numbered in order. If so, its entries give their own counts, and opening reads no bucket.

## At full size

The same benchmark, with a 2 GB heap. "Cold" empties this machine's page cache, and not its host's.

| Accounts | 9 million, heap | 9 million | 200 million |
| --- | --- | --- | --- |
| processor time a decision, 6,000 a window | 4.5 and 6.1 µs | 21 and 24 µs | 61 and 65 µs |
| the same, 55,000 a window | 3.4 µs | 17 µs | 42 to 49 µs |
| bytes written a decision, 6,000 a window | 81 | 894 and 1,111 | 1,024; 3,467 while the first bases move |
| opening, cold; an empty archive takes 0.32 to 0.33 s | | 0.25 and 0.36 s | 0.34 to 0.50 s, in four runs |
| then 60,000 decisions and their seal | | 2.3 and 2.8 s | 3.3 to 4.6 s |
| live heap | 805 MB | 143 MB | 106 to 155 MB |
| the counts' files | | 0.8 GB | 15 GB |

So 60,000 cold reads take under 5 s of the 26. **Not met:** at 200 million, a window of 55,000 took 1.4 to 1.5 s here, with numbering and sealing in turn on one caller. Each bucket is read twice and copied several times.
Most bytes at 6,000 a second are tiles, since ten seconds touch most of them; giving tiles patches too should save two thirds (reasoned). **Not measured:** the restart of a whole cluster at this size, a copy of it, and the conversion of a large journal.

## Counts as of an earlier seal

Keeping old pages would give this for nothing, but by arithmetic takes 90 GB for 26 deadlines at the design load. Undo records took 30 bytes a decision in windows of 55,000, and by arithmetic take 75 in windows of 6,000. They lie in the archive's index, keyed by tile and then window,
so that a tile's past is one scan. A bucket's old hash is left out, since its rows give it. With 200 million accounts a proof took 0.3 to 0.5 ms two windows back, and 1.4 ms 479 back. The full 15,600 were not run.

The index can outlive a crash with records of windows that are then sealed differently. So each opening begins a new epoch of keys, and no scan passes its epoch's end. Every proof is also checked against its root before it is given.

## Damage

A missing page is borrowed from a watch or a peer, and must have the hash that its parent holds. The plan was to fetch a `CountProof`. That fails in two ways.

- **A row also has a link** to its account's newest entry, which goes into the next entry's stored bytes, and no root covers it. So a loan carries links, and each is checked against the entry when it is first used. Checking all at once would take 190 reads a bucket.
- **The watch is usually behind,** since a log seals before the board does. The borrower takes the pages as of the watch's window, and lays its own later entries over them.

With no lender, a recount of every entry runs in the background and then lends. The same recount refills a lost index, with its undo records.

**What went wrong.** The first version passed its unit tests and lost a bond on real processes: 13 nodes and 2,000 payouts a second on four cores, at a load average near 120, with every replica killed and damaged three times in two minutes.
Each replayed command waited for up to five loans in turn, each step tried the dead peers first, and each mended page asked for a whole copy. Now one loan brings a whole path, the last helpful lender is kept, and a copy waits 30 s.
The same run then kept the bond, at a load average of 120 to 155. It sealed 24 s after all counts were deleted, 13 s after 300 places in each file were overwritten, and 16 s after the index was deleted.
No answer was wrong, but the cores could not carry that load, and over half of the payouts were unfinished at its end. No control without damage was run, so how much of those times is the restart is not known.

Two smaller mistakes: tiles were first written on the thread that seals, where a slow disk would have delayed seals; and waking threads for reads from the page cache took a quarter of the processor time.

**What no design can fix.** If every replica loses the same page and no watch answers, only the entries say what it held, and reading them takes as long as history is. The lane then waits: it never seals a guess
(`LostCountsTest`), and seals once a lender or the recount gives the page. If the index is lost on every replica, only watches can answer a demand about an earlier seal until it is refilled.
