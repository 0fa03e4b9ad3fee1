# A late order at a gateway undid a newer one

**Found by** a tester, with `late-undo-erases-a-true-return`. An undo and a return were left with a frozen gateway, and repeated elsewhere. When it woke, a wage that the bank had sent back read `paid`, and one that the worker had read `returned` and was paid again.

**Cause.** The ledger took the last word to arrive. So it did for the log's `park`, `unpark` and `take-back`, and for enrolments, where a dead process's word overtook its successor's in 17 of 60 seeds.

**Fix.** [An order says what its sender saw](../orders-say-what-they-saw.md), and the ledger compares as it applies it.

**Freezes** merge alike in any order, and a repeat has the same id, so a late one changes nothing at the ledger. One part of an offer was no merge: a gateway's word that another shard is whole, which ends a resumed shard's doubt. A gateway that froze between two rounds could give that from before a lost freeze.
It now gives it only if some shard has just said that it lacks, and within 8 s of asking. A resumption comes at least 16 s after the last freeze.

**Tests.** `LateOrdersTest`, `HeldUpOrdersTest`, `RunningGatewaysTest.aDeadProcessesLateWordDoesNotUndoItsSuccessors` and `FreezeRelayTest`.
