# A follower held a seal back for 1.5 s though its deadline was near

**Found by** the simulator, in one of 100 new seeds: `scripts/simulate 880086 --site`. The ledger's rollback had no part in it, though that was the first guess.

**How it showed.** A lane lost its power three times, each for under 10 s, with 3.4 s in between. Two of its three replicas were also cut off from the board. Three seals were late, which costs the bond.

**Cause.** In the first respite the lane might have been a copy, so it rightly [waited for its margin](copy-of-cut-off-lane-issues.md). In the second, on a network that lost packets, it took about 1.2 s to elect a leader and 1.1 s to win a tenure through a follower and close its windows.
That leader could not send the seals. The follower that could began its 1.5 s of patience, and lost its power about 0.4 s before the end.

**Fix.** Once a window has reached its margin, every replica sends the seals at once.

**Cost.** The board may get those seals from each replica. A lane in good order never has such a window.

**Left.** A respite that is too short for an election and a tenure still seals nothing.

**Test.** `WindowsTest.followersRelayAtOnceTheSealsOfWindowsThatArePastTheirMargin`.
