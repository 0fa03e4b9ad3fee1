# Two folders of one bucket passed as two stores

**Found by** reading the check that stores are independent.

**How it showed.** With `http://a/history/one` and `http://b/history/two`, where `a` and `b` name one server, a node dropped its local copies. One bucket then held the only ones.

**Cause.** Each store's label lies in its folder, and was looked for only in the other's folder.

**The first fix** asked each server for the other's label in the other's folder. That mended one case. Two buckets on one server with two names still passed, and so did a watch's folder in a bucket of the log's.

**Fix.** Two rules make every way of sharing a server lead to one place, where the labels show it. A store is a whole bucket, with no folder. And local copies go only if every store has the same bucket name.

**Not chosen.** Asking one server for the other's bucket needs either the other's credentials, which would go to a second provider, or reads a 403 as "different", which proves nothing.

**What it costs.** Two regions of Amazon S3 cannot have one bucket name, so they cannot be the only two copies. They share an owner anyway.

**What remains.** Two services can share hardware, and one server can give each account its own buckets. No request shows that, so it is a limit.

**Tests.** `StorePlanTest.localCopiesCannotBeDroppedForBucketsThatMayShareAServerUnseen`, its refusal of a URL with a folder, and `UpkeepTest.oneBucketUnderTwoNamesIsNotTwoStores`. They replace the two tests of folders.
