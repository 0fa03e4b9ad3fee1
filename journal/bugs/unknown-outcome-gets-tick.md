# A bank line for a cancelled payment got a green tick

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It did so while the ledger was out of reach.

**Cause.** The outcome `unknown` counted as in order.

**Fix.** Such a line gets a warning, and `statement --reference` exits 1 for it.

**Test.** "while the ledger is silent…" in `pages.test.ts`.
