# A complete old log with no disk for its objects

## The problem

The old preload kept one entry in 200 and made up its ids. It could show no cold statement and no repeat of an old id. A billion complete decisions take 205 GB.

## The design

The preload runs every decision through the real archive and id index, notes each object's hash, and deletes it. A test store makes any range again, and the nodes check it as they would any store's.

| Needed to make a block again | Chosen | Rejected |
| --- | --- | --- |
| its path to the window's root | making the whole window, of 512 decisions | keeping tile roots: 1 GB for a billion |
| each entry's ordinal and link | accounts take turns, and entries have one size, so both are arithmetic | uneven accounts, which need a table of all decisions |
| the account | a file of accounts in the order of their tags, at 4 bytes each | their own order, which made the old preload eight times as slow |
| an answer to "is it there?" | each object's last byte | making a volume of half a million ids for each such request |

The first cluster called its index of ids damaged, rightly: the preload had not recorded how far the index reached.

## Measured

Each column is one run of the steps in `scripts/old-log-figures`. One store is down, and the other takes 60 ms. No answer was wrong.

| | 10 million, on 32 quiet cores | 10 million, on 3 cores at load 150 | 100 million, on 3 cores at load 150 to 290 |
| --- | --- | --- | --- |
| Accounts | 13,334 | 13,334 | 2 million |
| Preload | 64 s | 74 s | 713 s |
| Objects; left on disk | 2.05 GB; 0.47 GB | the same | 20.4 GB; 2.7 GB |
| A cold statement of 1,500, at a watch | 3.6 s | 9.0 s | 8.5 s |
| The same next at a log node, when the store has made its windows | 3.2 s | 4.9 s | the scenario was stopped after 45 s |
| An empty replica serves again | 5.6 s | 14 s | 27 s |
| Demands | 20,000, the slowest in 19.5 s | 2,000, the slowest in 11 s | 1,000, stopped after 30 s |

**Do not rely on the last column, apart from its preload and sizes.** Other tests used the same ports and cores meanwhile. Two steps ran out of the time allowed for them, and the cause is not known.

**The goal of 2 s for a statement is missed.** The guess was that the store's own work was to blame, but the second node is hardly quicker. The archive alone [takes 1.1 s](history-in-objects.md), or 16 requests in turn, and 3.2 s is three times that. The cause has not been found.

**The goal of 1 TB on a node is missed**, by arithmetic: [1.8 TB](../docs/sizing.md). Half of it is the ids' fingerprints, which took 574 MiB for 100 million. An empty replica must copy all that, so an hour needs 500 MB a second.

In that same disturbed run, a watch took about 80 s to serve at its first start, when it compares every window's roots. Its second start took under 40 s.

## Not measured

A billion decisions, 200 million accounts, 200,000 demands while paying, and a payment's cost on an old log. The preload keeps under four cores busy, so a billion would take about two hours. The guess had been 45 minutes.
[a-billion-decisions.md](a-billion-decisions.md) goes on from here.
