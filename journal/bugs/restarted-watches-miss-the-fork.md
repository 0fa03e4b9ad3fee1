# A restarted watch raised no alarm when the board went back to its backups

**Found by** independent testing of backup and restore.

**How it showed.** After all seven board nodes were restored, watches that had restarted stayed ready. Gateways judged vouched receipts by the new
history, and had the honest operator slashed.

**Cause.** The alarm needed two certificates of one height, and kept only the last 4,096 heights, in memory.

**Fix.** `HistoryCheck` holds each certificate to the lane's mirror, which is on disk and reaches back to the genesis. A gateway takes no watch's word,
so `Fork` now proves a contradiction between any two heights: from the statuses, from a window's record whose times the other status belies, or from two
records of one window. Raising the alarm also ends the gateways' long polls, and a watch signs no census during it.

Saving the remembered certificates would not have done: the new history may pass their heights while the watch is down.

**Cost.** Two reads of the mirror for each block and lane. `fork` in `/v1/audit` may have `records`.

**Test.** `SecondHistoryTest`.
