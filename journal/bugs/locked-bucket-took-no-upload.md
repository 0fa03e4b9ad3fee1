# A bucket with Object Lock would take no upload

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** Only in the request: it had no checksum, and S3 refuses such an upload to a bucket with a retention period. That is the natural setting for an audit log.

**Cause.** The SDK's own checksums are off, since many servers lack them, and it then sends none.

**Fix.** Each upload has `Content-MD5`.

**Cost.** The file is read once more.

**Test.** `S3StoreTest.anUploadBearsTheChecksumThatALockedBucketDemands`.
