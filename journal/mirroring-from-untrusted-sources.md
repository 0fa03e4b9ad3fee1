# Mirroring from sources that may lie

A watch must keep up with 300,000 decisions a second, and no source may wedge it or lead it to accuse
an honest operator.

## When to trust a byte

| Option | Why not, or why |
| --- | --- |
| Stream entries as they are logged, and compare roots at the seal | A mismatch does not say whether the operator or the source lied, and the archive would need a rollback. Reasoned, not built. |
| Stage a whole window, compare, then store | Up to 2^20 entries in memory, and one bad byte costs the whole download again. Reasoned, not built. |
| **Fetch after the seal, in pages that each carry a proof to the certified root** | Nothing false is ever stored, a bad page costs one request, and a range demand's answer is just another page. Chosen. |

The price is that every leaf is hashed twice, and that the download starts only at the seal. It also means
that a rebuilt leaf root that differs can only be the watch's own disk, so it triggers a fresh copy and
never an accusation.

The shared archive client stays with the last server that answered. That suits a gateway, but a source that
answers one entry at a time would hold a watch for ever. So the watch gives each node its own client, moves
on after a short page or a second's silence, and demands on the board after 5 s whatever the sources are doing.

## Vouching only for what is synced

A vouch lets money be taken from a worker on the strength of the watch having the entry. So it follows a
full sync of the archive, once a window; syncs coalesce during a catch-up. A cheaper entries-only sync was
not needed: at 6,000 decisions a second a hold took 1.22 s at the median from decision to bank, and the
audit lag, sampled every 0.3 s for 20 s, peaked at 507 ms.

The findings (excluded windows, the stop, unfiled suspects) are the archive's own marker, written on the
thread that appends. Kept in a file of their own, a crash could keep a window and lose its exclusion.

## Speed, and a wrong guess

A new watch copying 1.2 million entries about 1.1 million accounts, from a cold JVM, on a shared 32-core
machine whose load average was 30 to 130:

| Set-up | Entries a second |
| --- | --- |
| as first launched | 53,000 to 64,000 |
| a bigger young generation, or the parallel collector | 60,000 to 64,000 |
| under the flight recorder | 148,000 |
| the class cache off, or `-XX:-AOTReplayTraining` | 205,000 to 218,000 |
| that, and the parallel collector with a 128 MB young generation | **330,000 and 347,000** (358,000 and 395,000 after the first 400,000) |
| much the same, with a 192 MB young generation, while the load average leapt past 100 | 154,000 |

The first guess was the collector, and changing it did nothing. The clue was that profiling made the watch
faster. The class cache is recorded by a run limited to the first compiler, and it carries that run's
profiles; with them replayed, the optimising compiler did about half as much work and hashing ran five
times slower. Every node had the same launcher, so the fix was common to all.

Each stage then takes about 1.2 to 2.4 µs an entry on its own thread: checking pages, appending, sealing.
These are catch-up rates. Following a live log at 300,000 a second has not been measured.
