# One lost entry held up other workers' payouts, the feed and the lists

**Found by** independent testing of the operator's tools.

**How it showed.** After all of the manual's steps, 20 other payouts to the lost one's bank stayed unpaid and unlisted. Once the lost slot had an event, the feed answered 503 there for ever.

**Cause.** Each round and each page reads many slots at once, and one that could not be read failed them all. A receipt also needed every leaf of its signed batch.
[The earlier fix](lost-entry-stops-the-index.md) had taught only the index's pages to pass a lost entry.

**Fix.** `StoredReceipts` gives nothing for an entry that is given up, and a batch is signed again from the hash that is left of it. So its neighbours are paid, and it is listed as `too_old` in time.
The feed and the lists give it with an empty id. The rounds that send and cancel also pass over damage that is not yet given up.

**What remains.** Until an entry is mended or given up, its neighbours in its tile and its batch wait, and so does a page that has one of them. A batch that has lost a hash too needed [another fix](lost-hash-strands-its-list.md).

**Cost.** An event or a listed payout can have an empty `id`.

**Test.** `LostPayoutTest`.
