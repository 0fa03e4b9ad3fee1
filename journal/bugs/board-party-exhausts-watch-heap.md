# One board party's endless answers halted every watch

**Found by** independent testing of the transport.

**How it showed.** A server in a board node's place answered relayed calls with 60 MiB that never ended. Both watches ran out of heap.

**Cause.** The HTTP client bounded each answer at 64 MiB, and nothing bounded their sum.

**Fix.** All answers that a process is receiving share a quarter of its heap, in `Call`, so the rule covers every client and not only the relay. The server that has sent most makes way, and its call ends as unknown.

**Cost.** One lock for each piece of an answer over 4 KiB.

**Test.** `HttpClientTest.oneServersUnfinishedAnswersAreBoundedAndKeepNoOtherOut`.
