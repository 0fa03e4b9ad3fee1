# A second `recover --force` on a board node took the first back

**Found by** independent testing of the operator's tools.

**How it showed.** All four survivors were forced, one of them twice, and the board stayed down.

**Cause.** `Rejoining.excuse` replaced its set, and after the first force the "absent" were the live nodes that still awaited a new term.

**Fix.** The board uses the same `Silences` ([second-force-loses-confirmed-payments](second-force-loses-confirmed-payments.md)), and a force only adds to the set. A party that stays in a term which this node has left counts as silent, so that it can still be forced past.

**Cost.** `recover` can take 3 s longer.

**Test.** `RejoiningTest.aSecondForceKeepsTheFirstAndNamesNoNodeThatAnswers`.
