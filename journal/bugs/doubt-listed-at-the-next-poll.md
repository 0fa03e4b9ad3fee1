# A doubt was listed for a person up to 2 s after its time

**Found by** simulator seed 35 of `SimulationTest`, which had once been passed by cutting a payout's first try to 22 s.

**How it showed.** The simulator gives every payout 40 s after the last fault. These times are from its trace, in seconds. Its wait for a doubt is 10 s, where the product's is 50 s.

| Time | Event |
| --- | --- |
| 5.9 | A transfer leaves for a bank that cannot fence, across a partition. |
| 6.3 | The faults stop. |
| 30.9 | The gateway gives up, and the ledger's grace of 2 s begins. |
| 34.5 | The log's next poll hears `in_doubt`. |
| 44.25 | A poll finds the doubt 0.25 s too young. |
| 46.25 | The next poll lists it. The engine sees that at 46.8, and the limit was 46.3. |

**Cause.** The reconciler backs off to one round in 2 s, and took no notice of a deadline that it knew.

**Fix.** A round says when its next listing falls due, and the back-off ends then. The simulator's patience is unchanged, and so is the first try of 25 s.
The transfer and its timeout come at the same times as before, and the engine now sees the listing at 44.9.

The margin is thin. A transfer that leaves as the faults stop needs up to 25 + 2 + 2 + 10.25 s, and then the engine's poll.
Seed 910025 of `--grow` failed in this way at e795ae19. It passes, but its run has changed since, so that proves nothing.

**Cost.** A group of doubts that fall due one after another is read up to four times a second.

**Test.** `NeedsPersonTest.aDoubtIsListedWhenItsTimeIsUpAndNotAtTheNextPoll` fails without the fix.
