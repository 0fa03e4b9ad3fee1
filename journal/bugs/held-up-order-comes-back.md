# A freeze and a stop that were left with a frozen node stood again after their lifting

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** Both timed out at a frozen follower, were repeated at the leader, and were lifted. Both stood again when the follower woke.

**Cause.** A node timed an order from when it read it, and nothing in the order said how old it was. Limits and pauses had the same fault.

**Fix.** A node refuses what it read or held across a standstill of its own, and a freeze or stop can say which lifting its sender has seen. See [late orders](../late-orders-at-the-log.md).

**Cost.** For half a second after a standstill of 2 to 3 s or more, a node takes no order.

**Test.** `LateOrdersTest.whatANodeHeldThroughAStandstillUndoesNothingThatWasOrderedMeanwhile` and `aCopyThatHasNotSeenItsOwnLiftingDoesNothingAndNoOtherLiftingRefusesIt`.
