# An old account is read once

**The problem.** With 200 million accounts, a payment cost 1.5 to 2 times what it did on a new log. Profiles put most of that in the counts, on every replica and watch.
A bucket holds 190 rows, or 9 KB. Each decision read it twice, once for its ordinal and once for its seal, and copied it five times.

## The floor

The public format fixes one SHA-256 of 7.6 KB for each decision. That takes 4.7 µs on a quiet core here, and took 7 to 8.8 µs in the runs below, whose cores were shared.
A map on disk adds one read of the base and one of the patch, which took 5 µs of the profile. The tree above adds five small hashes. So the floor in these runs was **about 14 µs.**

## The options

`experiments/archive-costs`, on 200 million accounts after about 18 million more decisions, in windows of 55,000 with a save after each. There were three runs of each, in turn, on four cores of a machine with a load average of 60 to 260.
Every run checked each ordinal, and all ended with the same root. Each figure is for one decision, with the collector's time.

| | Number, µs | Seal | Sweep and save | All | Allocated, KB |
| --- | --- | --- | --- | --- | --- |
| before | 12.9 to 13.8 | 24.4 to 25.5 | 3.3 | 40.6 to 42.6 | 52 |
| reused buffers | 7.9 to 8.2 | 16.5 to 16.8 | 2.8 to 3.0 | 27.2 to 27.9 | 4.8 |
| also the hash worked out ahead | 16.2 to 17.7 | 3.8 to 3.9 | 2.8 to 2.9 | **22.7 to 24.5** | 4.6 |
| also no object for a node's children, one run | 17.1 | 3.8 | 3.0 | 23.8 | **4.2** |

- **Reused buffers gain 14 µs.** Each thread has one `Bucket`, which searches and merges the bytes where they were read. Small and crowded buckets take the same code, and a thread drops room that a crowded one needed.
  Files also pass their reads and writes through one array for each thread, and a page of fingerprints is searched in another.
- **Hashing ahead gains 4 µs, and nearly ends the seal's burst.** Whoever reads an account to number it knows the likely change: that count, plus one. So it hashes the bucket then, and leaves the result in the bucket's tile.
  The seal uses it only if exactly that row has changed to exactly that count, and nothing has touched the bucket since. Otherwise it reads the bucket as before. A window of 55,000 was sealed in 0.15 to 0.2 s, where it took 0.9 to 1.
  It replaces the cache of small buckets, and holds 17 MB at most.
- **It has a price.** The hash moves in front of the ordinal, so a list of 100 waits 1.7 ms for its accounts, where buffers alone make that 0.8 and the old code 1.3. A repeat or a refusal can waste a hash. Setting `NextHashes.MOST` to 0 gives the other design.

Not built: a deeper tree, which changes the public format for 4.5 µs; and keeping SHA-256's inner state for the rows before the change, which the JDK does not give out.

## Cold reads

Most of a cold read's cost is sleeping and waking. Once one read has taken 50 µs, the next 128 are announced with `posix_fadvise`. Announcing all the rest, as a first trial did, would make each pause of the collector cost a large batch 2 µs an account.

| From an empty page cache, two runs | µs of processor time to number | µs of waiting |
| --- | --- | --- |
| 16 threads, after 2 ms of patience | 51 and 61 | 62 and 73 |
| announced | 30 and 39 | 36 and 51 |

False alarms took 2% of the warm path's time on that busy machine. The ids' fingerprints use the same class. They were not timed again; the first trial took a cold id from 24 to 35 µs to 13 to 21.

## A watch's writer

One thread now numbers 59,000 accounts a second, so a run of 1,024 or more is shared among half of the cores.
A watch reads the accounts of waiting entries in the background. Its writer is ten times as quick, so it caught up, and then both could read every account side by side. It now waits for that run. A test counts the reads; neither change was timed.

## Opening

Each thread decoded the whole log of changes, and kept its own share. Now one pass finds where each change begins, and each is decoded once. The first count came after 1.2 to 1.7 s, against 2.0 to 2.6, in three pairs.
Having each thread only skip the others' changes showed no gain. Reading the log back lazily was not built: at 55,000 a second, every tile is needed within the first second anyway.

## Entries are not the cost

The guess was that entries were dear, since each is encoded and parsed three times. `EntryCosts` shows otherwise, in one run with 9 million accounts, counting only the calling thread:

| For each entry | µs | Of which hashing and system calls |
| --- | --- | --- |
| a replica or a watch appends it | 1.4 | about half |
| each packs it into an object | 2.4 | over half |
| a source serves it | 1.1 | about a fifth |
| a watch checks the page | 1.2 | over half |

Flat rows from the socket to the archive could save under 1 µs on a replica, so the archive's half of that was not built.
A watch in a cluster, at 6,000 a second with 16 million accounts, took 39 µs a payment, and a follower 46. About half of the watch's is fixed work, which a higher rate spreads: checking the stores, the scrub, witnessing, and the board's signatures. The counts took about 12.

**Packing came in bursts.** An object of a million decisions took a core for over 2 s and wrote 200 MB, on every replica at the same moment. It now goes in steps of 4,096 with a rest of 30 ms, unless two objects are waiting.
The end of an object is worked out again before it is finished, since a write-off may have come meanwhile. The effect on the slowest payments was not measured.

## Wrong guesses

- A call of `System.arraycopy` for each row looked free, and took 7% of the whole profile. Five word copies are quicker.
- A first profile of a cluster showed SHA-256 ten times too slow. A cluster that is made on few cores runs without the optimising compiler, and only that one uses the processor's SHA instructions.
- A preloaded lane looks as if it had just been upgraded, so its leader spends a quarter of a core on marking old ids throughout a trial.

## What stands in the way

Of the numbering, the hash is 38% and the two reads 27%. No other part is over 6%.
Half of what is still allocated is the sweep's, which copies about 700 bytes a decision in and out. It writes those bytes too, so the counts are about half of the 2 KB that a replica writes for a payout. A longer round would write less, and take more heap and a longer start.
