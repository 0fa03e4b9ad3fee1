# One board node made `key rotate` report a rotation that never happened

**Found by** independent testing of the board.

**How it showed.** The node answered an order with `confirmed`, and passed nothing on. `bond post` and `bond withdraw` took the same path.

**Cause.** A reply to an order carries no proof, and `BoardSession` believed it.

**Fix.** `BoardClient.order` says `Confirmed` only if certified funds name the order as the last. Otherwise the same signed order goes to the next node, so it cannot count twice. A refusal needs two nodes in a row. Reading the code showed that the funds *before* an order also came from one node, whose old certificate could make `bond post` say that a forfeited bond still stands. They must now be as new as two nodes have shown.

**Cost.** One more read for each order.

**Test.** `LyingNodeTest.anOrderIsConfirmedOnlyOnceTheFundsShowIt`. The freshness of the first read has no test of its own; `CanvassTest` covers the mechanism.
