# The demand of `write-off --forfeit` could take a new bond

**Found by** reading.

**How it showed.** It was not run. A `bond post` or a spare that went through while that demand was open gave it a bond to take.

**Cause.** `bond post` waited only for the demands that were open at its start.

**Fix.** A new bond waits while the lost one can still pay for a stretch that is written off. That is exactly when `--forfeit` may demand against it, so nothing has to be recorded. And `--forfeit` gives up no bond that was posted after the command began.

Anybody else's later demand can still take the new bond, if the log cannot answer it. That is what a bond is for, and waiting for all of them would let anybody keep the operator suspended.

**Tests.** `WriteOffGuardsTest.aNewBondWaitsWhenever…`.
