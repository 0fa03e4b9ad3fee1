# One lying board node could refuse twice, and be believed

**Found by** independent testing of the fixes to the board's clients.

**How it showed.** While the board was down, a liar answered every call. `key rotate` said that the board had refused, and the order took effect later.

**Cause.** Callers counted two refusals in a row, and not who gave them.

**Fix.** `BoardClient` passes on the refusal of an order, a demand, evidence or an amendment only if another node then refuses the item too. Otherwise it says to retry.

**Cost.** One more call for each reply that has a refusal.

**Test.** `LyingNodeTest.oneNodesRefusalIsNeverPassedOnHoweverOftenItIsGiven`.
