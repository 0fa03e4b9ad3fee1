# A return that a resumption has put in doubt is on no list for a person

**Open. No fix was tried, for lack of time.** Found by independent testing of the core, in a recorded run with rollbacks.

**How it shows.** The payment reads `in_doubt`, and is in neither `doubts` nor the log's lists. Only `doubts settle --statement` and `reconcile` name it, and only if their statement has the payment.

**Cause.** The list of doubts holds claims, and this claim has ended. An entry for it would need another remedy than a ruling on an attempt.

**Test.** `ReturnsTest.suchAReturnIsInTheListOfDoubts`, which is expected to fail.
