# Two folders of one bucket passed as two stores

**Found by** reading the check that stores are independent.

**How it showed.** With `http://a/history/one` and `http://b/history/two`, where `a` and `b` name one server, a node dropped its local copies. One bucket then held the only ones.

**Cause.** Each store's label lies in its folder, and was looked for only in the other's folder.

**Fix.** If two stores' buckets have one name, each server is also asked for the other's label in the other's folder. Nothing is dropped until both say that it is missing.

**What remains.** Two buckets on one server with two names still pass. To find that out, a node would have to ask a provider for a bucket that it was not given, and which may be a stranger's.
A watch's folder in a bucket of the log's passes too, since the watch does not know the log's folders.

**Test.** `UpkeepTest.twoFoldersOfOneBucketUnderTwoNamesAreNotTwoStores`.
