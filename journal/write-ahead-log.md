# The write-ahead log

Every payment waits for two of these syncs. One 4 KiB write and its sync on ext4, 1,500 of each kind in
turn, on a busy virtual machine:

| File | p50, ms | p99, ms |
| --- | --- | --- |
| appended to | 0.41 | 1.76 |
| `fallocate`d, then written | 0.31 | 1.60 |
| **written once before, then overwritten** | 0.19 | 0.95 |
| the same with `O_DIRECT` | 0.19 | 0.99 |
| the same with `O_DIRECT` and `O_DSYNC` | 0.18 | 0.88 |

Overwriting halves the cost, since the sync has no metadata to commit. Direct I/O gains under 10% and
does not work on every file system, so it is not used. The rest was reasoned, not measured:

- **Files keep their names.** A rename for each reuse would commit the file system's journal ten times
  a second at 150 MB/s. The first frame gives the file's place in the log, and a random salt tells its
  frames from those of its last use. If no spare file is ready, the log extends a new one rather than wait.
- **One frame for each sync**, holding term, vote, commit index and entries. A frame is begun only when
  the last is durable, so a good frame after a bad one proves damage, and a bad last frame is a torn
  write. Rot in the very last frame looks like a torn write; the safe restart covers it as an old disk.
- **Frames start on 512 bytes, and writes end on 4,096.** Whole pages would use 24 MB/s of log at 6,000
  small commits a second. A write that ends inside a reused page makes the kernel read that page first.
- **Nothing is rewritten.** Cutting the log back starts a new file that overrules the old, so each file
  is one run of entries, and an index entry for each 512 KiB is enough to read it back.

A start reads all the retained log, up to 2 GiB if a member has been away. That case is not timed.
