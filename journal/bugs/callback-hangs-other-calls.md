# One call's failing callback hung another call of the Java client

**Found by** independent testing of the clients.

**How it showed.** Two calls shared a request, and the first one's `underWay` threw. The second never ended. Nor did a call with a null limit, or a query of a client that had been closed.

**Cause.** The callback ran in the middle of an answer, whose rest was lost. A call that failed as it began on the client's thread told nobody. A stopped loop drops its tasks, and queries were not among what `close` cancels.

**Fix.** A callback's exception goes to the thread's handler, and its own call ends as usual, since its payments are under way and the caller needs their outcomes. A call that cannot begin fails its future. `close` cancels queries too.

The proposed timer for each call was left out. It would have to guess the outcomes, and no known path needs it.

**Tests.** `TallywayClientTest.aCallEndsThoughItsCallbackThrowsOrItsLimitIsMissing` and `aQueryOfAClosedClientIsCancelled`.

**Cost.** None.
