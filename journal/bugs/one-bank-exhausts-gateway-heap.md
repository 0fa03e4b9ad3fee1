# One bank's endless answers halted every gateway

**Found by** independent testing of the bank connectors.

**How it showed.** A bank answered 200 transfers with 60 MiB each that never ended. Both gateways ran out of heap, so no other bank was paid.

**Cause.** The same as in [board-party-exhausts-watch-heap](board-party-exhausts-watch-heap.md).

**Fix.** The same. A transfer whose answer is dropped is unknown, so it is looked up and never sent anew.

**Cost.** The same.

**Test.** `HttpClientTest.oneServersUnfinishedAnswersAreBoundedAndKeepNoOtherOut`.
