# After a full stop, a lane that had stopped again counted as back

**Found by** independent testing of restarts and object stores.

**How it showed.** Six board nodes restarted and waited for the seventh. The log then went down too. Once the seventh started, board time ran with no log, and the honest operator was convicted.

**Cause.** A node remembered for ever that a lane had said it was back, even from before the board could work.

**Fix.** The word counts only once the node serves, and for 1.5 s. A lane repeats it every 400 ms while the board is silent. So all lanes must be back at the same time. The first new block that a node has backed ends its wait for good.

**Cost.** None seen.

**Test.** `FullStopTest.aLaneThatStoppedBeforeTheBoardWasWholeIsNotBack`. On real processes, the board now waits.
