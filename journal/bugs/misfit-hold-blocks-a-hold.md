# A hold that could never go kept a sound hold at `retry`

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** A hold of 80 waited in a batch, and 50 of its payment of 100 came back. A hold of 20 got `retry` until the batch ended.

**Cause.** The search for misfits went by the parts that claw-backs share, of which a hold takes nothing.

**Fix.** It also cancels an unsent hold that the rule for holds refuses, if a hold is kept waiting.

**Cost.** A row of an open batch can be cancelled before the approval.

**Tests.** `TurnsTest.aHoldThatFitsDoesNotWaitForAnUnapprovedOneThatNoLongerDoes`.
