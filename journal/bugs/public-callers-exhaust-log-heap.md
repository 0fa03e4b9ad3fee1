# Public callers within every limit filled a node's heap

**Found by** independent testing of the transport.

**How it showed.** One address opened 4,000 HTTP/2 connections, asked `/health` 30 times on each with 340 short headers, and read nothing. Two log replicas of three ran out of heap, and the honest operator was convicted. An HTTP/1.1 head of 4,000 empty headers that never ended did the same.

**Cause.** Requests that no share pays for (probes, refusals, unfinished and pipelined heads) were limited on each connection, and the limits multiplied. The number of connections allowed 64 KiB each of the *whole* heap. A header takes about thirty times its bytes once decoded.

**Fix.** `ConnectionCharge` charges what a connection holds beyond two requests to its address, in one budget, and cuts the heaviest. `HeadLimit` stops an HTTP/1.1 head at 100 headers while it is decoded, and HTTP/2 cuts a stranger at the same number. Connections get one place for each 512 KiB of heap.

**What failed first.** The budget alone passed its unit test, and the real nodes still ran out of heap. A cut only queues a task, and the loop reads every ready connection before it runs tasks. So the budget was free again at once, while thousands of cut connections went on decoding. Now `SmallReads` feeds the decoder 256 bytes at a time and drops the rest after a cut, and what was cut still counts for 200 ms of its loop's time. Charging an unfinished head by its raw bytes was considered and dropped: under TLS, and after an upload, honest connections would have looked heaviest.

**Cost.** A node with 768 MB of heap keeps 1,536 anonymous connections, and not 12,288. A request may have 100 headers. While the budget is being flooded, a connection without a token that has more than two probes or refusals unread may be closed, whoever sent it. Token holders' connections are not touched.

**Test.** `PublicSharesTest`: `unreadAnswersOnManyConnectionsShareOneBudget`, `overHttp2AStrangerIsCutOffForTooManyHeaders` and `overHttp2NothingIsDecodedAfterWhatCutAStrangerOff`; `HeadLimitTest`.
