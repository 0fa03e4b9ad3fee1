# Payments were slow while one of two watches was stopped

**Found by** independent testing of the operator's tools, after [a grant came to need two watches or the board](lone-witness-lost-beside-a-rollback.md).

**How it showed.** In a watch's planned restart, a third of the payouts waited over 250 ms. With one watch down, a burst of 4,000 demands held 138 of 227 for over a second.

**Cause.** A shard has one mark under way at a time, so a grant can wait for two. The board kept blocks of marks 200 ms apart, or a second apart while any demand or answer waited. And in a watch's first second of silence, the shard gave it another 100 ms after each mark.

**Fix.** Marks may take the next block, unless seals, evidence, or a whole block of demands or answers wait. A shard goes on hurrying the board until the watches have caught up. What a grant needs has not changed.

In one run of the finder's script on a crowded machine, 1 of 158 payouts in two restarts waited over 250 ms, for 300 ms. Its cause was not traced. The first grant after a stop still waits 100 to 150 ms for the watch, since a stopping watch does not say so.

**Cost.** While a busy shard lacks a second watch, the board makes up to 20 blocks a second, and not 5. So it keeps a shorter span of blocks. With over five shards it also makes more when idle, up to one a second for each.

Beside a whole block of demands or answers, marks stayed a second apart, and 3 s beside seals or evidence. [That was mended later](../notes-beside-the-blocks.md).

**Tests.** `MarkBlocksTest.marksTakeEveryBlockThatNothingElseWants`, `aTrickleOfDemandsAndMarksTakeTurns` and `LoneWitnessTest.onlyTheFirstGrantWaitsForAWatchThatHasJustStopped` failed before the fix.
