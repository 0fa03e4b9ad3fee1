# A lane that lost its counts and some entries waited for ever, and lost the bond

**Found by** reading how a [borrowed count](../counts-on-disk.md#damage) is checked, and then on real processes. Each loss had been tested alone.

**How it showed.** Under load, all three replicas were killed, their counts deleted, and their entries cut to a third. Both watches ran and held everything. No replica served again, and the operator was convicted.
Meanwhile each replica borrowed the same pages over and over, and stored every copy.

**Cause.** Three waits made a ring. A replica serves once it has applied its log. A command needs its account's count, whose link is checked against the account's newest entry. Entries were refilled only in a replica that served.

A failed check also counted as progress, since the page had been borrowed. So no recount began, which would have found a flipped bit in that entry, and no copy was asked for. A sole lender that lied about links had the same effect.

**Fix.** A replica that lacks counts mirrors the board's records and refills its entries at once, whether or not it serves. It still lends no entries until it serves. After a failed link, the repair reads on through its own entries, and reports no progress.
The stuck lane served 25 s after a restart with the fix, having refilled about 170,000 entries on four busy cores.

**A second ring.** If nobody had the entry, its account's count was never accepted, and a lane with an unapplied command for that account stayed stopped. A recount also ended for good at any such entry, even one that later entries had superseded.
Both were found by reading, and then seen in tests. The rule is now that the counts wait for an entry only while entries are being refilled. After 10 s with no change:

- A recount leaves out what it cannot read. Its pages are still checked against the sealed root, so a wrong one is never taken.
- A link is taken if it leads into the damage, and every lender has had a turn to offer one that passes its check. The count itself is proved by the root.

**Not taken.** Trusting such a link at once, since it goes into the next entry's stored bytes and one lying watch could break an account's history. A liar can still do that if it is the only lender, knows where the damage is,
and is quicker than the recount. By then it could take the bond by demanding the lost entry. Readers check each link's tag, so they never serve another account's entry.
Storing no link was also rejected: the entry would be shorter than the watches' copy, and every later position would differ.

**What remains.** [Sums of the links](lost-counts-wait-for-a-store.md) have since made the entry needless for the check. If nobody has either an account's count or its newest entry, nothing gives the sealed root, and the lane does not seal on a guess.

**A wrong guess.** A lane takes an empty index of ids for a new one if it has no accounts, and lost counts might read as none. They do not, since a missing page counts as one row. `DamageTest.aLaneThatLosesItsCountsAndItsIdsBetweenWindowsGivesNoIdASecondSlot` now holds that.

**Test.** `LostCountsTest.theOpenWindowsAreSealedThoughTheirAccountsLastEntriesAreLostToo` and `CountsRepairTest.ifTheOnlyLenderLiesAboutLinksTheCountsComeFromTheEntries`. For the second ring, `LostCountsTest.theLaneGoesOnThoughNobodyHasItsAccountsLastEntries` and `withNoLenderTheCountsAreWorkedOutPastAnEntryThatNobodyHas`. The rig had hidden the ring, since its replicas served before they had applied their logs. They no longer do.
