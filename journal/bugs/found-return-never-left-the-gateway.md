# The return that was to go with an execution never left a real gateway

**Found by** reading, while [a file bank](second-return-reads-paid.md) was given the same path.

**How it showed.** It was not seen on real processes. A payment that a look-up found returned read `paid` for a moment, and for good if its gateway stopped just then.

**Cause.** `BankNews.foundReturned` does nothing by default. A gateway wraps its news in `CheckedParts`, which did not pass it on. The earlier fix's test wired the news by hand, without that wrapper.

**Fix.** It passes on a whole return.

**Left.** A part still follows its execution, since its amount must first be checked against the log's.

**Test.** `PartsTest.aWholeReturnThatALookUpFindsGoesWithItsExecutionAndAnUncheckedPartDoesNot`.
