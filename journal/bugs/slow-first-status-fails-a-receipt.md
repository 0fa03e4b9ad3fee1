# A sound receipt was "not verified" while the first status was slow

**Found by** the page's tests, on a machine whose load was over 200.

**How it showed.** After a key rotation, `tallyway decide` ended with 1, "not verified", for a receipt that the log had issued.

**Cause.** This was found by reading, since the test kept no output. A client that has no status assumes the founding key. It gave the board 1 s before deciding, and 1 s more after a failed check. A cold process on a busy machine needs longer.

**Fix.** A failed check waits for the first status until the client is 15 s old. Deciding still waits only 1 s, and an engine that can never reach the board pays the longer wait once.

**Test.** `KnownStatusTest`.
