# A new board leader left out a seal that it had insisted on itself

**Found by** `CensorshipTest`, once fewer heartbeats had changed the order of its events.

**How it showed.** A censor was unseated half a second before a seal's deadline. The next two leaders were honest, and each proposed an empty block, objected to it, and lost its term. The third took the seal, in time.
After seven such turns the board goes on regardless, and the bond would have been lost.

**Cause.** A round of the guard hands insisted items to the proposer only if its node leads. Gaining the lead began a round, unless one was running. A round that had begun just before saw no leader, and the next came 50 ms after the first block.

**Fix.** If a round is running as the lead is gained, another follows it at once.

**Test.** `CensorshipTest.aSealThatComesTooLateForAnElectionStillBeatsItsDeadline`, unchanged.
