# A crowd of stops locked every named caller out

**Found by** [the promise check](../promise-check.md), plan `treasury`, seed 94011, and then with no fault at all. A cluster of two lanes on four cores took 10 payouts a second under a named token, while callers ordered stops. Each repeat of an `unknown` is a new stop. Nothing was lost or wrong.

| Callers | Stops before, and after | Orders answered 200 | Payouts |
| --- | --- | --- | --- |
| 50, for 68 s | 0, 999 | 999 | all executed |
| 250, for 50 s | 999, 1,560 | 15 | 44 of 480 executed. All were again once the orders had ended. |

**Cause.** Every exchange between log nodes carries all the settings, and each stop is a setting. An order made four rounds of its own, the last with an offer from every node to every lane, and decrypted every stop that stood.
So the work grew with orders times stops. It ran on the loop that also renews the node's lease of 1.8 s, and a node without that lease takes no named token.

**Fix.** All who ask while a round is under way share the next (`SharedRounds`), so each is still confirmed by a round that began after its order. A round that waits for a silent lane holds the next back for 300 ms at most.
This serves tokens, freezes and limits too. Orders that find the same settings share one reading of the stops.

| Option | Verdict |
| --- | --- |
| A door that refuses the crowd | At about 15 stops a second, its queue would outlast the callers' patience. Not built. |
| Send a digest in place of all settings | It changes what nodes say to each other, and still makes a round for each order. Not built. |
| **Share the rounds** | Chosen. |

**Test.** `StopsTest.aCrowdOfOrdersSharesTheExchangesOfSettings` counts messages between six nodes: 76 for a lone order, and 17 for each of 200, where it was 64. `SharedRoundsTest` has the order of rounds.

**The same plan again.** At 94030be8, `treasury` with seed 94011 did not jam. It had 6 violations in place of 1,046, all from [another fault, at the mirror](../promise-check.md#the-repeat-on-94030be8), so it still failed. It passed at c51a464b, which fixes that.
After every node was killed, on cores that were full, nearly all of the engine's calls got 503 or no answer for about a minute. Such answers then thinned out, and had all but ended 135 s after the kill. Each of the 549 stopped wages waited until it was let go.
