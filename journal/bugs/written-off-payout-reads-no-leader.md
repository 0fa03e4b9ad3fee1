# A repeat of a written-off payout read `no_leader` for ever

**Found by** a tester, on real processes.

**How it showed.** The engine was told to try again in 50 ms, without end, and a file with that row never finished.

**Cause.** `Round.compare` took a batch without the row's leaf for one that could not be read just now.

**Fix.** A repeat brings its own body, so the leaf from the write-off's receipt is enough to compare it and to sign it again. It then goes the way of any repeat. With no proven leaf it gets `id_conflict`, which tells every engine that the id may have been paid.

Answering with the book's outcome alone was the first plan. But another decision under the same id would then be told that it was paid.

**Tests.** `WriteOffTest.aRepeatGetsItsOutcome…`, and `LostPayoutTest`, which had asserted the endless `retry`.
