# A crowd of slow readers delayed a payment by over a second

**Found by** `SlowCallersTest`, which failed three times. The last time, one of 1,213 payments took 1.11 s, where the median was 12 ms.

**How it showed.** A run with the time of each slow payment and the nodes' collection logs had one payment over 0.2 s: 0.48 s, in the crowd's first two seconds. All three log nodes paused for 90 to 200 ms within it, mostly in the kernel. So the wait is for memory that a process touches for the first time. The failure itself did not come again.

**Cause.** One part is the collector's first use of its heap. The other, by reading, is on the very loops that carry payments: `SerialConnection` gave Netty each answer whole, and Netty copied all 18 MB to fresh native memory before a byte left. A crowd gets 14 such answers from each node at once.

**Fix.** A long answer is handed over in slices of 256 KiB, as its caller reads it. The test's limits and crowd are unchanged. It now prints when each slow payment ended, and on failure every node's slow steps.

**Not done.** The first use of the heap still costs those pauses. Touching it all at the start would slow every restart, which has a deadline. The test's demand for a 429 from a watch depends on the watch's speed, but runs had 65 and 73 of them.

**Test.** `Http1Test.aLongAnswerIsCopiedOnlyAsItsCallerReadsIt`.

**Cost.** One turn of the loop for each slice.
