# One pinned watch can pass a voided claim for all (open)

**Found by** a tester's reading, and then shown in a rig with the real ledger.

**How it shows.** A receipt is paid, and its slot is sealed as a void. A pinned watch that colludes tells the ledger that the window's claims match. The honest watch then finds nothing to check, and the receipt is gone from the ledger. Only the receipt's holder can still convict, and the worker's bank line is on no statement.

**Cause.** The ledger keeps one position for all watches, so that they share the work.

**Not fixed.** These were weighed by reading, and none was built.

| Option | Against |
| --- | --- |
| A position for each watch, and claims shrink behind the slowest | It is the fix. It needs a new command that names its watch, and doubles the checks on the ledger's loop. A watch that is down keeps claims whole, so it also needs a time limit. |
| The honest watch asks for the outcome of each void slot | It would find the payment, but has no receipt to convict with. |
| The ledger checks the watch's proof | The ledger would need every window's root, and two hashes a claim. |

**Test.** `ClaimConditionsTest.anHonestWatchFindsAVoidedClaimThatAnotherHasPassed`, which is marked.
