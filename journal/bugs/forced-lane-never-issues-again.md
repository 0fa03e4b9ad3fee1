# A lane that was forced back to before a change of windows never issued again

**Found by** a review of the project's records, which proposed rebuilding the lane from a watch.

**Cause.** The lane sees that the board is ahead of it, and stops. A watch had the sealed leaves and bodies, but no ids, bars or payout requests. A lane that was rebuilt from those alone would give a repeated id a second slot,
and would pay an id that it had reported `barred`. This entry once argued that no rule could do better, which was true only of what the watches then held.

**Fix.** The watches now keep an encrypted [journal of ids](../journal-of-ids.md), and the lane catches up from it. It is then paused, until a person resumes it.

**What remains.** A lane that was lost with windows open stays stopped. Take two pasts that differ only in whether id X got a receipt in the last millisecond, and was paid. The board, the copy and the old disk hold the same bytes in both,
and the ledger's claim does not show X. A lane that issues X in one issues it in the other, and pays twice. Only a receipt that waited for the copy could tell them apart. So the lane refuses, and says that windows are not sealed.

**Cost.** `barred` waits for a watch.

**Test.** `CatchUpTest`, whose four `aLaneStaysStopped` tests check the remainder, and `LostHistoryTest` on real processes.
