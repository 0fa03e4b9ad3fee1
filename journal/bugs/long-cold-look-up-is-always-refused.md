# A look-up of many old payouts was refused every time

**Found by** arithmetic, when reads from object stores got their bounds.

**How it showed.** A list of over 512 payouts from different full batches got 503 on every try, once their history was only in stores. So did one whose keys lay in over 256 blocks, which also came one at a time.

**Cause.** A read that lacks something runs again from its start, so it pinned all that it had fetched: 256 slots for each receipt, of 131,072 for all readers.

**Fix.** A long list of receipts is read in parts of 128. A finished part keeps its results, and frees its slots and tries. Blocks of keys are fetched side by side.

**Not taken.** A higher bound, which is 200 MB for each request.

**Test.** `ColdListTest`.
