# The index for search, totals and export

## The problem

Nothing could be found by worker, account or reference, and exporting 2,680 payouts took 2,704 calls. The log holds only encrypted bodies, and its leader has no time to spare.
An index had to take 55,000 payouts a second on about one core, find one among 100 million in 100 ms, and add up a month in 2 s.

## The engine

Each engine got the same 5.12 million payouts and their outcomes, 5,504 at a time, from 9 million workers of whom a few are far busier. All three gave the same answers.
Each ran once, on three cores of a shared machine, and the times include making the data. [The harness](../experiments/records-in-sql/README.md) has the schemas.

| Engine | Payouts a second | Processor for each | Search, p50 and p99 | Totals | Bytes each | Its jar |
| --- | --- | --- | --- | --- | --- | --- |
| **RocksDB, with kept sums** | 127,000 | 12.6 µs | 0.3 and 4 ms | 25 ms | 143 | already shipped |
| DuckDB | 25,600 | 33.5 µs | 87 and 213 ms | 310 ms | 201 | 85 MB |
| SQLite | 24,500 | 36.6 µs | 0.2 and 2 ms | 12,100 ms | 255 | 12 MB |

The two SQL runs shared their cores with a build and a small cluster, so their rates and waits are too low and too long; compare the processor time.
They would need far less code, and kept sums would mend SQLite's totals. But both take about two cores at the peak, and neither was tuned further.

## The layout

- Decisions lie 64 to a record, and so do their last outcomes. Rows of one moment share a record, at about three bytes each. Only the search terms cost a key for each payout, and writing those is the largest cost.
- Sums are kept by second, minute, hour and day. A period reads a few hundred, and adds up the rows of its two partial seconds.
- Each lane has its own keys and thread, so lanes are read side by side, and one that goes back is dropped alone.
- There is no write-ahead log. A page is written with the place after it, and the log still has whatever a crash loses.

A wrong guess: that cost follows payouts. At one to 24 payouts a second each took 21.9 µs and 192 bytes, since each second has its own sums. At such rates it does not matter.

## Knowing that it is complete

A follower gives a page only after a read barrier, and only while it has all that the board shows. So a page that reaches the end proves the index current as of when it asked, by no clock but its own.
Each page begins with a hash of the decision and the event before it. A mismatch means that the lane's history has changed.
The number of lanes comes from lane 0's cession, since no added lane takes an id before that.

## Its place

The index is not in the trust file. A new role there would have changed the operator's pinned roles, and older watches and libraries could not have read the file.
Only the operator needs to know of it, so it has `index.json`, a token, and a certificate that names no role. The log decrypts for it, so it holds no bank's key.

## Export

A day of 40 million payouts is 80 million rows, which leaves 3.75 µs for each. This is the processor time of each stage's own thread, on three cores:

| Stage | At first | Then | By |
| --- | --- | --- | --- |
| The index makes a page | 1.9 µs | 1.3 | reading decisions on several threads |
| The client decodes it | 0.8, before the next request | 0.7, beside it | putting the cursor first |
| CSV, JSON lines | 2.3, 2.0 | 1.1, 0.9 | formatting parts on several threads |
| Parquet | 3.5 | 1.2 | writing the columns side by side |

Turning Parquet's statistics off gained 0.2 µs, and was undone. Parquet's libraries add 13 MB to the release.

## A search right after a payout

At first a search answered from an index up to 250 ms old, and lacked a payout that had just been acknowledged in 503 of 613 tries. It now waits up to 50 ms for a new read of each lane, and says how far it goes, [by the lanes' own time](bugs/search-claims-more-than-it-has.md).
Reads are at least 10 ms apart, which is now most of a search's time.

## What was missed

The first run with 100 million payouts, on 32 cores, was stopped after 520 s, and its output was lost with it. The guess had been that eight lanes would fill the index in about three minutes.

A run with 40 million on three busy cores suggests why not. It took 440 s, at 20.7 µs each, and had 6.9 GB on disk before its merges were done. RocksDB slowed its writers at 20 files on level 0.
Every flush spans all lanes and tables, and merges run at the lowest priority. So 55,000 a second takes about 1.1 cores at that size, and at 90,000 a second a rebuild of 13 months of the design load would take two days.
A column family for the terms, so that the tables that only grow are never merged again, is the next thing to try.

## At 100 million

The second try kept the filled index between runs. Filling took 639 s at 33.6 µs each, with RocksDB again slowing its writers, so the first run had simply been stopped too soon. [The module's page](../records/README.md#speed) has every figure.

| Goal | Result, in two runs on 32 cores |
| --- | --- |
| A search's p99 under 100 ms | 65 and 73 ms from the library; 83 and 114 ms by HTTP, which was timed first and so on cold code. Among 20,000 the medians are nearly the same, so the wait for a fresh read is most of it. |
| A month's totals under 2 s | Met: medians under 0.1 s, and 0.8 s as a command beside traffic. |
| At most 5 s behind at 55,000 a second | **Missed.** With that rate on one lane, and an export running, each series of searches ended in a 503. |
| A day of 40 million exported in 5 minutes | **Not shown.** The runs' time ran out about three and four minutes into it, and the progress was not kept. Three cores gave 172,000 rows a second, or 7.8 minutes. |

The worst gap is the third, and it is not fixed. The likely cause, which was not profiled: a lane's one thread fetches a page and then indexes it, in turn, and indexing alone costs about 20 µs where 55,000 a second leaves 18.
The next things to try are to fetch the next page meanwhile, and to write the terms on another thread. In a short profile of an export, about half of the index's samples were in parsing each stored decision and encoding it again, so it should copy those bytes.

A wrong guess in planning the runs: that an export would take three minutes on 32 cores. They should have been fewer and longer.
