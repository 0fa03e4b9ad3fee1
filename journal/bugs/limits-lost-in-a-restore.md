# A restore lost limits and approvals that were given during a pause

**Found by** review, and forced in the log's rig. No release had it.

**How it showed.** A paused lane was backed up, given limits, restored and resumed. It then paid a payout over the limit. A batch that was approved at that point was open again.

**Cause.** A paused lane seals nothing, so the board could not show that the backup was behind. A batch's closing and its cancellation made a bar of no ids for that reason, but these two orders did not.

**Fix.** Both make that bar, and answer only once the board and a watch have it. The restored lane then catches up from the journal.

**Tests.** `CatchUpTest.aLaneThatIsRestoredFromEarlierInItsPauseGetsItsLimitsBack` and `aLaneThatIsRestoredFromEarlierInItsPausePaysABatchThatWasApproved`.

**Cost.** While a lane has no window, both orders need the board and a watch. Without those they take effect, but answer 503.
