# Closing the Java client in a callback stranded its other calls

**Found by** independent testing of the clients, on real processes.

**How it showed.** `payOut(...).thenRun(client::close)` never returned, and another call neither ended nor was cancelled. A call with a null priority hung, and so did sound calls beside it.

**Cause.** `EventLoops.close` waited for the thread that had called it. And one request that could not be built ended the loop over all that were about to leave.

**Fix.** `close` waits for nothing when a loop calls it. A request that cannot be built is refused like one that a server refuses.

**Tests.** `TallywayClientTest.closingInACallbackEndsEveryOtherCall` and `aCallThatCannotBeMadeFails`.

**Cost.** None.
