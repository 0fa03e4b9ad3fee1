# What a watch and a store send, and what a watch computes

**Problem.** On separate machines each watch sent 150 Mbit/s and took 2.3 cores at 41,000 payouts a second, and each store sent 520 Mbit/s. A watch only reads, so the sending looked like a fault. **It is none, and nothing was changed.**

## The bytes

The first guess was that the stores shared the watches' machines, and the second that a watch answers demands too eagerly. The counters of one watch's sockets settled it, over 30 s in a preloaded cluster on one machine:

| The watch's peer | MB sent | MB received |
| --- | --- | --- |
| its two stores | 75.6 | 69.4 |
| the log | 0.25 | 68.2 |
| the ledger | 0.09 | 4.7 |
| the board, and all others | 0.7 | 0.8 |

A watch must not depend on the operator, so the preload gives each [two stores of its own](../docs/object-stores.md#a-watchs-stores). It uploads 200 bytes a decision to each, and its copy of the journal, and reads all of that back before it drops its own.
Two uploads of 230 bytes at 41,000 a second are 150 Mbit/s. A watch that keeps its history on its own disk sends almost nothing.

Each test store holds the buckets of the log and of both watches. Five replicas and two watches [each read every object back](one-uploader.md#reading-back), which makes 460 of its 520 Mbit/s. The leader puts that off only with 32 GB of disk to spare, and these machines had less.

## The processors

These are the threads' times on one of those machines, with 200 million accounts and G1.

| For each payout | µs | Its floor |
| --- | --- | --- |
| reading an account, and hashing its bucket | 16 | |
| sealing, and the sweep | 10 | 14 for [both](an-old-account-read-once.md) |
| the collector | 5 | |
| checking pages, and appending | 4 | 2.6 |
| packing, uploading and reading back | 5 | 2.4 to pack |
| comparing the ledger's claims, and witnessing | 3 | |
| the board, demands and compiling | 5 | |
| the machine's tunnel | 9 | |

So a watch takes 48 µs of its own, about twice the floor. No thread that works alone is over a tenth busy, and the machine has over 5 cores idle, so a watch is no limit at the target.
The prototype's 7 µs for two watches has no counts on disk, no objects and no stores.

A first heap of 1 GB, with 512 MB for young objects, took the counts alone from 14.3 to 13.2 µs in one pair of runs with 30 million accounts. It was not kept, since a watch on a machine of its own now has ZGC, for the sake of its pauses. That also took its collector from 0.2 cores to 0.07.
