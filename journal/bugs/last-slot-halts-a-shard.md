# One call with the greatest slot halted a shard for good

**Found by** a tester, with the script `last-slot-halts-the-shard-for-good`. One `POST /v1/payments/park` named slot 2^53 − 1 and a slot of a later lane. Every replica halted as it applied the entry, and again at each start.

**Cause.** The chain of orders stores slots in stretches, and asked each slot for its successor. The last has none. A command was guarded while it was read, and nothing tested what its effects, or the next write to the store, did with values at the edge.

**Fix.** `SlotId.follows` compares without making a slot, for both writers of stretches. So a shard with the entry in its log starts, and keeps that order. A gateway also passes on no order for a slot far beyond the board's windows, which the ledger would keep for ever.

## The same mistake elsewhere

`EdgeValues` builds any record from values at the edges, so a new field is tried unasked. Three seeded tests give its commands to the real `apply`, and then write and open the store.

| Machine | What else halted it | Who could send it | Fix |
| --- | --- | --- | --- |
| ledger | A mark of generation 2^53 − 1, once a person resumed. It overflowed the history, the facts and the numbers of returns. | a pinned watch | A generation leaps no further than 1.25 × 2^34. Such a watch still stops the shard until it is unpinned. |
| ledger, lane | An act dated 2^53 − 1, and then any other | a gateway | An act's place is its time only up to 2^52. |
| ledger | A map with no shard | only its leader | It is malformed. |
| ledger | Staged links that do not open | only its leader | They count as lost. |
| lane | A fact about a run beyond the last slot | a gateway | The page is garbled, and is asked for again. |
| board | nothing, at any level, with items that were signed again after each change | | |

**Left as they are.** A lane still halts on a command that its own leader has put together wrongly: a stamp near the year 285,000, a restored batch with no rows, or an encrypted command that does not read back. No caller supplies those parts, and the test makes them sound. Amendments and marks at the board are not varied.

**Wrong guess.** That catching exceptions around `apply` would do. The command has changed half of the store by then, and most of these threw only at the next write, thousands of entries later.

**Tests.** `EdgeCommandsTest` in `ledger` and in `lane`, and `EdgeItemsTest`. Each row above failed there before its fix.
