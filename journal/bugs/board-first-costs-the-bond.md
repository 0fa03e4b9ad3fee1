# Starting the board before the log, after a full stop, could cost the bond

**Found by** a review of the places where only a note protects the user.

**How it showed.** Board time ran again with the board, and the open windows missed their deadline if the log came 26 s later.

**Fix.** The board waits for the lanes, for 10 minutes at most. See [Starting the board and the log in any order](../starting-in-any-order.md).

**Test.** `FullStopTest.boardTimeStandsUntilTheLaneWithAnOpenWindowIsBack`.
