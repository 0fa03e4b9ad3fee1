# The reuse of an ordinal goes unpunished if its first use is kept back

**Open.** Found by the author of the forward audit, by reading.

**How it shows.** The operator keeps an entry back, and loses a bond for it. Under the next bond it gives that ordinal to another entry of the account. The watch sees the reuse, and the bond stands.

**Cause.** Only two leaves prove a reuse. The watch demands the first, but an entry that has cost a bond costs no other.

**Options.** None has been built.

| Option | Verdict |
| --- | --- |
| The missed demand costs the standing bond | No. An honest log that has lost an entry would lose every later bond. |
| New evidence: a sealed count, and a leaf in a later window whose ordinal is no higher | It needs no first leaf, and should work. Every verifier must learn it. The count must be under the leaf's own bond, or it would punish the mending of a false count that was paid for. That leaves a bond's first window. |

**Test.** `StarvedWatchTest.aReusedOrdinalConvictsThoughItsFirstUseHasCostABond`, expected to fail.
