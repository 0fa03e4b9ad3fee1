# Counts that were damaged before their conversion could make a seal wait for a store

**Found by** the project's own notes, as what remained of [lost-counts-wait-for-a-store](lost-counts-wait-for-a-store.md).

**How it showed.** A replica whose counts from release 0.2.1 were damaged borrowed new ones, and never had link sums. It checked each borrowed link by its entry, which might by then be only in a store.

**Cause.** Sums were made only while a sound journal was converted.

**Fix.** Such a replica counts its own entries again in the background, and takes that count's sums. At first that needed the sealed root, which a count lacks if an account's newest entry is lost. Now such an account's borrowed link is added to the sums, if it leads into lost entries. Until then it packs nothing, so every entry that a link needs is on its own disk.

**Cost.** One read of all history, which a restart begins again.

**What remains.** A replica that release 0.3.0 converted has already packed, so it can wait for a store until its recount ends. Where among the lost bytes a link leads is a lender's word.

**Test.** `OldCountsTest.countsThatWereBorrowedForADamagedJournalAreSummedBeforeAnythingIsPacked` and `countsThatWereBorrowedAreSummedThoughAnAccountsNewestEntryIsLost`.
