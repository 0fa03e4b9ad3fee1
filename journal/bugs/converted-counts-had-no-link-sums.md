# Counts that were damaged before their conversion could make a seal wait for a store

**Found by** the project's own notes, as what remained of [lost-counts-wait-for-a-store](lost-counts-wait-for-a-store.md).

**How it showed.** A replica whose counts from release 0.2.1 were damaged borrowed new ones, and never had link sums. It checked each borrowed link by its entry, which might by then be only in a store.

**Cause.** Sums were made only while a sound journal was converted.

**Fix.** Such a replica counts its own entries again in the background, and takes that count's sums if its root is the sealed one. Until then it packs nothing, so every entry that a link needs is on its own disk.

**Cost.** One read of all history, which a restart begins again.

**What remains.** A replica that release 0.3.0 converted has already packed, so it can wait for a store until its recount ends. One that has lost an account's newest entry for good gets no sums until it restarts after that account's next entry.

**Test.** `OldCountsTest.countsThatWereBorrowedForADamagedJournalAreSummedBeforeAnythingIsPacked`.
