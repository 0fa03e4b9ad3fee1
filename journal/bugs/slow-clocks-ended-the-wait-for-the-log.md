# Slow clocks ended the board's wait for the log

**Found by** independent testing of restarts and object stores.

**How it showed.** After a power cut, the board started first, with its wall clocks five minutes behind. It did not wait for the log, and convicted the honest operator.

**Cause.** A node took a block that was dated after its own start as proof that the others were at work. By a slow clock, a block from before the stop passes for that.

**Fix.** It reads no date. No party backs a block more than 2 s of board time beyond a certificate, so a block that is further than that beyond the node's first certificate is new.

**Not taken.** The word of peers: two that never stopped would end the wait of the five that did.

**Cost.** A board node that restarts alone backs no block, and is not ready, for about 2 s longer.

**Test.** `FullStopTest.wrongClocksDoNotEndTheWait`. On real processes, the board now waits.
