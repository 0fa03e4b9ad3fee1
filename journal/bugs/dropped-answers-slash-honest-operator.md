# One board node that dropped answers had an honest operator slashed

**Found by** independent testing of the board.

**How it showed.** One party replied `confirmed` to every answer to a demand, under a true certificate, and passed none on. After about ten demands every log replica and watch was sending to it, and the next demand cost the bond.

**Cause.** `BoardClient.answer` checked nothing of a reply, and any `Confirmed` counted as progress, which keeps a node.

**Fix.** An honest node never says `confirmed` of an answer, so that is now a false reply. More widely, only a reply that is both proven and final keeps a node. Answers therefore go to the nodes in turn.

**Cost.** None: honest replies to answers already moved the turn on.

**Test.** `LyingNodeTest.answersThatANodeCallsConfirmedAndDropsReachAnother`.
