# A look-up said `at_bank` just after a final outcome was told

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It followed an answer of `executed`.

**Cause.** A gateway answers 50 ms before it tells the ledger.

**Fix.** A look-up that finds `at_bank` or `in_doubt` reads again after 250 ms. See [Returns, and look-ups](../needing-a-person.md#returns-and-look-ups).

**Test.** `FeedTest.aLookUpJustAfterTheAnswerDoesNotSayThatItIsStillAtTheBank`.
