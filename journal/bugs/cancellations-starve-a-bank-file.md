# Steady cancellations kept a bank file's other transfers from leaving

**Found by** reading [the recall of unfetched files](cancelled-file-is-fetched.md).

**How it showed.** In a test, a fetch that followed a cancellation got nothing. Nor was a file joined if one of its transfers had just been cancelled.

**Cause.** The other transfers waited for a new period of gathering, or for a new try, and the next cancellation sent them back again.

**Fix.** A fetch that finds nothing joins at once the parts that were ready before. A join leaves the cancelled transfers out and goes on.

**Cost.** Such a fetch takes a join longer. It still misses parts that another gateway is joining at that moment.

**Tests.** `FetchingTest.aCancellationBeforeEachFetchHoldsUpNoOtherTransfer` and `aCancellationBeforeEachJoinHoldsUpNoOtherTransfer`.
