# A lane that had lost its counts waited for an object store before it sealed

**Found by** reading, when [history moved into objects](../history-in-objects.md). A test even held the wait as intended.

**How it showed.** A lane lost its counts while its store was down, and borrowed them from a watch. A decision for an account whose last entry was only in the store was then never applied, so its window was never sealed. That costs the bond.

**Cause.** The sealed root proves a borrowed count, but not the link to the account's newest entry, which goes into the next entry's bytes. The link was checked by reading that entry.
A recount that needed an object also held up the whole repair until the download ended, though a lender might have come back meanwhile.

**Options.**

| Option | Verdict |
| --- | --- |
| Believe a peer's checked links | No help when every replica lost the same. |
| Believe a link that all lenders agree on | One lying watch may be the only lender. |
| Use the link, and mend the entry later | A link's length varies, so a false one would shift every later entry. |
| Keep a fingerprint of each packed entry | 4 bytes a decision on every node for ever, more than all the rest. |
| A keyed sum of the links in each bucket | 4 MB in every save. |
| **A keyed sum for each 32 buckets** | At most 160 KB in a save. |

**Fix.** Each seal updates the sums (`LinkSums`), and the manifest and its spare hold them. A borrowed link is good if it leads to its entry on this node's disk, or else if the links of its 32 buckets add up. Neither reads a store.
The sums also prove a link whose entry is lost, so the counts no longer wait for a refill, and no link is taken on a lender's word. A recount's download now runs beside the loans.

**Cost.** Two short hashes a decision. Checking a link by its sum borrows 32 buckets in place of one: 13 KB at 9 million accounts, and 290 KB at 200 million.

**What remains.** If the counts of release 0.2.1 are already damaged when they are converted, nothing can be summed. See [converted-counts-had-no-link-sums](converted-counts-had-no-link-sums.md).

**Test.** `PackingTest.aLaneThatLostItsCountsSealsWhileItsStoreIsDownAndTakesNoFalseLink`. `CountsMapTest.damageAndCrashesInAnyOrderChangeNoCount` now proves every borrowed link by the sums alone.
