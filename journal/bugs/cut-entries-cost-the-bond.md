# A file of entries that was cut short on every replica cost the bond

**Found by** reading the fix for [damage at opening](damage-at-opening-costs-the-bond.md).

**How it showed.** No replica opened, so the open windows were never sealed, although a watch held every lost entry.

**Cause.** A stream opened only with every byte that its manifest named. A seal needs none but the open window's, and the spare has those.

**Fix.** A log's entries, tiles and rows of windows open with gaps. Reads there fail as damage, appends go on in a new file at the true position, and the gap is filled from its front. A peer's records are trusted. A watch's
are not: each leaf must be under the board's root, each body must be its leaf's, and each link must lead to the account's entry before. Those fix every byte, so the file ends as it was.

**Not taken.** Padding the file with zeros. After a restart only the scrub would find what was still missing, which takes weeks, whereas a short file shows at once. Fetching ordinary pages of entries: they lack the links,
and the first link of each account could be found only by reading all earlier history.

**What remains.** An entry that no watch had copied is lost for good. A watch that has itself given up an entry has other links from there on, and cannot refill those.
Tiles come back only from a peer or a backup.

**Test.** `SalvageTest.aWindowIsSealedThoughAFileOfHistoryIsCutShortOrLost` and the three after it, `DamageTest.aLaneWhoseEntriesAreCutShortOrLostEverywhereSealsAndRefillsFromAWatch`, and `LostHistoryTest`.
