# 513 chosen accounts cost an honest operator every bond

**Found by** independent testing of the board.

**How it showed.** The log took 513 accounts whose tags share a bucket of the counts map. An entry demand about any of them had no answer
that the board could read, and convicted under each new bond.

**Cause.** A count's proof holds the whole bucket, and at most 512 rows. Nothing kept a bucket to that.

**Fix.** The lane's leader refuses a new account in a full bucket (`NewAccounts`). `Ordinals` counts sealed and unsealed rows, and the leader
adds those on their way to the quorum. If only those fill the bucket, the answer is `retry`. The replicated command is unchanged.

**Cost.** One more look-up in memory for each decision on the leader, and up to 4 MB for each lane. A bucket that an earlier release
let grow past 512 stays as it is.

**Test.** `FullBucketTest`.
