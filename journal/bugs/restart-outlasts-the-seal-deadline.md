# With 90 million accounts, a restart could outlast the seal deadline

**Found by** a review of the project's records.

**Cause.** A seal needs the counts root, and the counts were rebuilt in memory from a journal of 4.3 GB or more.

**The first attempt.** A profile showed that copying buckets, which had been blamed, was the smaller part. Most time went to searches that missed every cache: for each row in its old bucket, and
for each part in each record. The load now notes the parts as it reads, sorts a part once, merges in order, and takes batches as large as the heap allows.
On a journal of 90 million accounts in the page cache, with ZGC, 7.5 GB of heap and nine cores of a busy machine, one run of each:

| | Processor time, in the process and in the kernel | Wall time |
| --- | --- | --- |
| before | 75 s and 17 s | 18.5 s |
| after | 36 s and 17 s | 12.1 s |

That does not make an outage of 10 s safe on few cores or from a cold disk.

**Fix.** The counts are [on disk](../counts-on-disk.md), and a restart reads only the buckets that its open windows touch. With 200 million accounts an archive opens in half a second, and 60,000 cold reads and their seal take under 5 s.

**Cost.** With 9 million accounts, about 17 µs and 1 KB of writes more for each decision, on every replica and watch.

**Test.** `RecoveryTest.aSealAfterARestartDoesNotWaitForAccountsThatItLeavesAlone`, `CountsMapTest`, and `OldCountsTest` for the conversion.
