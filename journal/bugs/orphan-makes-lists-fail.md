# One orphan whose bank was down made the lists of payouts answer 503

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A shard lost its leader while it held an earmark for a bank that was down.

**Cause.** The ledger gave that slot's outcome as `unknown`, and a list refuses to answer without every outcome.

**Fix.** The slot reads `in_doubt` after 2 s, and is listed as that.

**Test.** `EarlyGrantsTest.anOrphanWhoseBankIsDownIsListedAsInDoubt`, for a right guess and a wrong one.
