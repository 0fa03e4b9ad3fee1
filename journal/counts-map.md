# The counts map: buckets or a trie, and how often to seal

Every seal commits to a map from tag to count. The map is read for every decision, rehashed for every
seal, and held in memory by every log node and watch, so its shape sets three costs at once.
The map has since moved [to disk](counts-on-disk.md). Its shape and the interval stand.

## Structure

Both were built and run by `experiments/counts-trie`: 9 million subjects, a tenth of the traffic on
1,000 busy accounts and the rest uniform. One run each, side by side, on a shared 32-vCPU Zen 4 machine
with a load average of 6; medians of 41 windows (9 for the largest).

| | 2^20 buckets (kept) | Compressed binary trie |
| --- | --- | --- |
| look-up on the path of a decision | 0.4 to 0.5 µs | 2.5 to 3.1 µs |
| seal of 600 entries | 4.6 ms | 3.2 ms |
| seal of 1,500 | 9.7 ms | 11.4 ms |
| seal of 6,000 | 29 ms | 38 ms |
| seal of 30,000 | 103 ms | 141 ms |
| seal of 300,000 | 321 ms | 919 ms |
| heap | 499 MB | 874 MB |
| proof, mean and largest of 200,000 | 1,024 and 1,604 bytes | 812 and 965 bytes |
| making and checking a proof | 18 µs | 7 µs |

The comparison favours the trie. The buckets' seal includes sorting, writing the journal and keeping an
undo record; the trie got sorted input, kept neither, and had its arrays sized in advance. The trie's
look-up walks about 23 nodes, most of them cache misses. A hash table beside it would cure that, for
about 70 MB more (reasoned, not built).

The trie's proofs are a fifth smaller, and faster. But count proofs are rare (one a statement page, one an
entry demand), while look-ups and seals never stop, and at 300,000 a second the trie's seal nearly fills
the second that it has. So the buckets stay. Their weakness is that a bucket grows with the number of
subjects: by arithmetic, a proof at 50 million subjects is about 2.6 KB, against the trie's 0.9 KB.

Neither was run under faults in this comparison. The product's map is, in `RecoveryTest`.

## Sealing interval

The same measurements, read at 6,000 decisions a second. A hold waits half an interval on average, and
then for the seal, the board and the watch.

| Interval | Counts work, share of a core | Half an interval and one seal | Board writes a second | Windows a year |
| --- | --- | --- | --- | --- |
| 0.1 s | 4.6% | 0.05 s | 10 | 315 million |
| 0.25 s | 3.9% | 0.13 s | 4 | 126 million |
| 1 s | 2.9% | 0.53 s | 1 | 32 million |
| 5 s | 2.1% | 2.6 s | 0.2 | 6 million |

The guess was that hashing would rule out short intervals. It does not: with 9 million subjects two
changes share little of their paths, so the cost is nearly per change. The limits are elsewhere. Seals
are guaranteed 4 of the board's 20 writes a second, so 0.25 s would use their whole share with none left to
catch up, and each window costs about 340 bytes for ever in every archive, 11 GB a year at 1 s. One
second stays. Half a second would save a hold 0.25 s, for twice that disk (reasoned, not run).

## Three designs inside the buckets

- **No lock for ordinals.** A thread that numbers or appends keeps its unsealed windows' changes in
  small tables over the sealed map. A seal writes only rows that those tables hide, so neither waits.
- **Proofs as of an earlier window.** A log seals before the board certifies, and a proof is of use only
  under a certified root. Copy-on-write nodes would be simplest, but by arithmetic leave 8 to 18 MB a
  second of garbage that lives long enough to be copied, in the process whose pauses set the p99. So the
  map changes in place, and keeps what each recent seal replaced. The copying version was not built.
- **No snapshots.** Writing 430 MB at every persist would compete with the syncs that payments wait for.
  Each seal appends its changed rows and twice as many from a rolling sweep, and the journal's front is
  dropped after each full sweep. The first version replayed the journal (1.1 GB) record by record and took
  7.4 s to open, too near the 10 s allowed for a whole restart. Loading 64 MB at a time in 256 ranges of
  buckets, in parallel, takes 2.2 s on the same machine.
