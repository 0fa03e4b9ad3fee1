# The first list of doubts after a shard's restart left some out

**Found by** the promise check's `doubts` plan, with seed 8201 at 600 a second.

**How it showed.** Two transfers were lost on their way to banks that cannot fence, just as their shard was killed. Twelve seconds later the shard was back, and its list lacked them. The next list had them.

**Cause.** A claim's age counts from when the replica applied it. The last entries were applied only after the election, so their claims looked as if a gateway had only just been granted them.

**Fix.** In a process's first 2 s of serving, a person's list waits for the rest of that time if any earlier claim is still held. By then a live gateway has attended its claim. Listing them at once would have called healthy transfers in doubt.

**Cost.** Up to 2 s for such a list. Payments and the gateways' sweeps do not wait.

**Test.** `RollbackTest.aDoubtIsInTheFirstListAfterAColdStart`.
