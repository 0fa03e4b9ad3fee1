# With 90 million accounts, a restart can outlast the seal deadline (open)

**Found by** a review of the project's records.

**Cause.** A seal needs the counts root, and the counts are rebuilt in memory from a journal of 4.3 GB or more.

**The attempt.** A profile showed that copying buckets, which had been blamed, was the smaller part. Most time went to searches that missed every cache: for each row in its old bucket, and
for each part in each record. The load now notes the parts as it reads, sorts a part once, merges in order, and takes batches as large as the heap allows.
On a journal of 90 million accounts in the page cache, with ZGC, 7.5 GB of heap and nine cores of a busy machine, one run of each:

| | Processor time, in the process and in the kernel | Wall time |
| --- | --- | --- |
| before | 75 s and 17 s | 18.5 s |
| after | 36 s and 17 s | 12.1 s |

That does not make an outage of 10 s safe on few cores or from a cold disk.

**Why not on demand.** The journal is in order of time, so one bucket's rows lie all through it. Loading only the buckets that the open windows touch needs the counts in a keyed store and
the buckets' hashes on disk: a new format, a migration, and a write for every decision. By arithmetic the 60,000 reads after a crash at full load would still take seconds from a cold disk. It was not built.

**Cost.** Opening takes up to a quarter of the free heap for a moment.

**Test.** `RecoveryTest.aSealAfterARestartDoesNotWaitForAccountsThatItLeavesAlone` is expected to fail. `countsComeBackThoughTheirTagsBeginAlikeAndChangeOften` checks the new load.
