# No grace for a new deployment or lane

**The problem.** A demand can name a seal only once the lane has pledged to keep its counts. An older log cannot pledge, so a lane got 7 days from the level's rise. A new board rose from level 1 like any other, so a new operator had a week in which a root that was wrong for one seal cost nothing. This was found by reading.

**The rule.** From level 6, a lane with no window needs both pledges for its first. And a new board's first block raises it straight to the newest level.

The second half was not planned. The first guess was that the rule on lanes would do. But a new board made its first blocks at level 2, and one party could keep it there for a day. So an operator could take a window before the rise, and with it the whole week.

| Option | Verdict |
| --- | --- |
| No grace at level 6 at all | A log that is upgraded after the board, as the manual says, would stop until then. |
| A grace no longer than the board's age at the rise | A guess. It still gives a day to a cheat whose friend holds the level back, and too little to a young deployment that upgrades. |
| A flag in the genesis | It changes the fingerprint's format, for every verifier. |
| A mark in the first block's nonce | A node of an older release would not note it, and would disagree later. |
| The first block has the newest level | Chosen. No node backs another first block, so a lying first leader only loses its turn. |

**Cost.** A party that joins a founding with an older release stops until it is upgraded. A new lane's first window waits for its two pledges. Below level 6 nothing changes, so old blocks replay as they did.

Level 6 has no other rule. Free misses for a write-off were weighed and left out, since [free convictions](an-excluded-window-costs-its-bond.md) are what blinded the watches.

**What it showed in the tests.** Eight seeds with a lying party failed once their stand-in for a log had pledged. A restarted node waits for a pledged lane to say that it is back, and the stand-in never did. That was no fault of the board.
It now says so exactly when a log does, after a second of silence. Saying it all the time would have hidden a board that waits while it still seems to run.

**Tests.** `RaisingTest.aNewBoardGivesNoWindowWithoutPledgesThoughOnePartyTellsNoLevel`, and two in `SearchRulesTest`.
