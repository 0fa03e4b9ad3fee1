# A `pay` at a frozen bank kept a sound release waiting

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** After an undone return, a `pay` no longer fitted its hold, and its bank was frozen. A release that fitted got `retry` until the freeze ended, though its own bank was working.

**Cause.** An earlier fix had such a `pay` go to a person instead of being cancelled. It gives up its part once its leader has stopped and listed it, and a leader judges nothing at a frozen bank.

**Fix.** The judgement that finds it in the way tells its leader to stop it, if its bank is frozen. What is stopped is listed during a freeze too.

**Cost.** The release gets `retry` for the 50 s that a listing takes, as it does without a freeze.

**Test.** `TurnsTest.aReleaseIsLoggedThoughAPaymentThatNoLongerFitsIsFrozen`.
