# An id that was refused for a retired bank was paid later

**Found by** a code audit of 0.2.0.

**How it showed.** Ten minutes on, a leader that was cut off from the board paid it.

**Cause.** Each node learnt of the retirement from the board, and a node can be cut off for any time.

**Fix.** The retirement is in each lane's own log. See [A refusal rests on the lane's log](../refusals.md).

**Test.** `RefusalsTest.anIdThatWasRefusedForARetiredBankIsNotPaidByALeaderThatNeverHeardOfIt`.
