# A class cache could run old, damaged or unfit code

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** With a new jar copied into a prepared install, the old release's classes still ran, without a word. A changed byte in a cache changed what the program printed. And the caches held machine code for the processor that made them, as in a container image, which others have seen crash on an older one.

**Cause.** The launcher took it that Java refuses a cache that does not fit. Java 25.0.3 checks neither the jars nor the processor for an ahead-of-time cache, and its checksum only on request.

**Fix.** `prepare` caches no machine code, syncs the caches, and notes the jars' sizes and times. The launcher uses those caches only beside such jars. A node has Java verify its cache.

**Cost.** About 50 ms of a node's start for the checksum and 13 ms for the code, from ten runs of `--version` each. Other commands skip the checksum, and two jars of one size and time still pass for the same.

**Test.** `ClassCachesTest`. It shows that no machine code is loaded; no second processor was at hand.
