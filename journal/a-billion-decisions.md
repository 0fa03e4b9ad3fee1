# A billion decisions

## The preload

The [first preload](seeded-log.md) sent every decision through one archive: 64 s for 10 million, so two hours for a billion. Three things seemed to need the order, and none does.

| Seemed serial | Why it is not |
| --- | --- |
| where an object ends, and each link | Both are arithmetic, so each object is one task. It is hashed and never written. |
| each window's counts root | Accounts take turns, so any count at any moment is arithmetic. Sixteen tasks each hash the whole map once, and then follow a run of windows. |
| the tiers of fingerprints, at 280 bytes written an id | Each volume sorts its own into one mapped file, and each final file gathers its range. |

The board still checks two signatures a window on one thread, which by arithmetic takes half of the wall time. The real counts map must give the last root, the windows after the last object go through a real archive, and `WindowFillerTest` compares all of it with the slow way.

On 32 cores, 10 million take 9 s, and a billion about 200 million accounts 507 s. That is 10 µs of processor time each, of which making and encrypting the decision is about half.

A flood used to fetch its receipts from the nodes, eight at a time. That would have taken half an hour, and warmed what it was to find cold. It now signs them from the seed.

## The cold statement

The archive alone took 16 requests in turn, and a cluster three times that. The store's own work had been suspected. In fact the client asks for a page of one entry to get the count, then for four pages of 256, then for the rest, and each of the three waited for its 16.
The test of the archive had used pages of 1,000. A cold first page now brings 2,048 ordinals. That alone took 3.2 to 3.6 s down to 1.4 to 1.6, at 10 million. A reader who wants only the count pays for up to 2,048 requests.

## The counts on the payment path

A profile of lists showed that a fetch is mostly cache misses, one after another. The lowest tiles now have a flat index, and each 32 accounts' memory is touched in short loops first.
One archive, up to 4 million of 9 million accounts, G1, three runs each in turn on three busy cores, in µs of processor time a decision:

| | Before | After |
| --- | --- | --- |
| fetch, in windows of 100,000 | 3.0 to 3.5 | 2.1 to 2.3 |
| fetch, in windows of 6,000 | 3.3 to 3.7 | 2.4 to 2.6 |
| seal, in windows of 100,000 | 3.2 to 4.1 | 3.1 to 3.3 |
| seal, in windows of 6,000 | 5.2 to 6.3 | 5.0 to 5.4 |
| opening | 1,080 to 1,510 ms | 64 to 126 ms |

The seal's gain is within the noise. Opening gained from another change: the log of changes is checked at once and read back in the background. The first count still waits for that second of work, but the node starts meanwhile.

The watch's three parsings and two hashes of each leaf had been blamed for its cost. The hash is 3% of its audit thread, and fetching counts 58%. So they stay, and chunks that wait their turn have their accounts fetched on other threads.
That change, a larger young generation for watches, and the scrubs' longer rests and whole-tile reads were not timed alone.

Not built: keeping every bucket in the heap. It would end a read that is a tenth of the cost, for 430 MB on each node and more for the collector to copy.

## What is missed

[The figures](figures-of-earlier-builds.md#long-histories-before-old-accounts-were-made-cheaper) are kept with those of earlier builds.

- **A payment within 1.2 times an empty log's.** It is 1.03 with 20 million accounts, and 2.05 with 200 million. The accounts cause that more than the ids: the public format hashes a bucket of 190 rows for each change, on all seven archives. Alone, an archive then takes 22 µs a decision to fetch and seal, against 8.
- **220 and 180 bytes a decision.** A payout takes about 260 and 250 to 265. An entry's own 199 [keep the whole tag](history-in-objects.md#the-tag), and the rest are ids and keys, which do not compress.
- **1 TB on a node.** It stays 1.8. The fingerprints alone take 0.9, half of it for the number of each id's block. Dropping that needs an exact index that is sorted by hash, and so rewritten in stores that never delete. Compressing the anchors would save about 0.1, and was not tried.
- **A new watch on many cores.** Downloads, checks, fetches and large buckets' hashes are spread out, but each window's tree is still hashed in turn. The one run, of 63,000 decisions a second, was before most of that, with 6,667 accounts and a disturbed host.

## Payments waited on the largest log

[A later entry](stalls-on-an-old-log.md) has the causes. These were the guesses.

In lists they waited up to 23 s. Beside 200,000 demands in two minutes, 70,278 of 1,080,000 were unfinished after a minute.

| Guess | What was seen |
| --- | --- |
| The host, which withheld 2,480 core-seconds | In another run it withheld 1,260, and lists on an **empty** log waited 18 s. That may explain the lists. |
| Counts and fingerprints read from the disk | A like machine's disk gave about 100,000 such reads a second to 16 processes. With 9 million accounts evicted, 150 payments a second on three busy cores were no slower. |
| A queue that payments share with demands | The log answers demands on a thread of their own. On that small cluster, 5,000 demands took four minutes, and no payment in their first 25 s took over 2.4 s. |
| The test store fills the processors | It took 4 ms a demand there, far less than the nodes. It may make a window up to seven times on a large log. |

Every replica and watch fetches and answers every demand, so that flood was 1.4 million requests to the store, at 30 times the design's rate.
