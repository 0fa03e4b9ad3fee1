# An empty replica in about an hour

**The problem.** After ten years a log replica has 1.75 TB of its own, and a million objects in stores. An empty one copies the first, checks it, and asks about the second, all before it votes.
By arithmetic that took 5 to 7 hours across sites, nearly all of it in throttles.

| Step | Before, minutes | Now | How it is known |
| --- | --- | --- | --- |
| Copy 1.75 TB | 139 to 149 | 30 to 34 | four seconds of a real copy, three runs |
| Read the checksums of 0.85 TB | 14 to 26 | the same | 540 to 1,020 MB/s on 1.7 GB of cold files, on a busy machine |
| Ask about a million objects | 125 to 250 | 4 | 5,000 objects in under 1.5 s of simulated time, at 60 ms each |
| **All** | **280 to 425** | **48 to 64** | a projection |

It needs a link of 10 Gbit/s and disks to match. At 1 Gbit/s the copy alone takes four hours. Applying the commands that came meanwhile is left out: that is under a minute at the design load, and far longer on a payday.

## The copy

`scripts/bench-replication DIR PORT old-copy` empties one of three replicas, whose state is a file of holes with ten years' length. All ran on one quiet machine with 32 cores and one disk, over TLS.

| | MB/s, three runs | 99th percentile of a commit meanwhile, ms |
| --- | --- | --- |
| no copy | | 4 to 8 |
| 200 MiB a second, with eight chunks in flight | 196 to 209 | 9 to 16 |
| a rate by size, more chunks and connections, and syncs on a second thread | 860 to 881 | 10 to 12 |
| also making up for waits, and one sync for all chunks that wait | 848 to 967 | 11 to 14 |

The last step's gain is within the noise. The parts of the one before were not timed singly.

- **The rate follows the size:** 200 MiB a second, or what ends the copy in half an hour. A fixed 1,000 would take the disk and the link from payments for a young log too, to save a minute. A rate that is set still holds.
- **The chunks in flight follow their delay,** from 8 to 56. A fixed 56 would queue for over 4 s on a slow link, and time out.
- **There was a third throttle.** Linux lets one connection have 4 MiB in flight, which is 130 MiB a second at 30 ms. So a large copy takes a connection for every 3.5 chunks. **That is checked only against a model,** since this machine's kernel cannot delay packets.
- The copier's one thread spent 47% of its time in syncs, and wrote nothing meanwhile. They now run on the thread that prepares the log's files.

A first comparison gave the new code only 213, 355 and 481 MB/s, rising from run to run. The guess was that the pace lost time, which led to the last row. But that virtual machine had never touched its memory, and the page cache was waiting for its host.
Touching 40 GB before each run gave the figures above.

## The objects

An empty replica asked both stores and every peer about four objects at a time. Asking all of them about 256 would send the peers 25,000 requests a second, and leave the slower store ever further behind.
So it asks the quickest store, then the next, and its peers only about what no store has, still four at a time. A silent store costs one wait of 5 s, and is then left out.

## Not built

- **Voting before the oldest fingerprints have come** would leave 0.63 TB to copy first. It needs a replica that votes and may not lead, and is the way to stay under an hour on a slower link.
- **Checking the stores side by side,** or each file as it arrives, would save up to 20 minutes. The fingerprints are still checked only chunk by chunk on the way, and by the scrub.
