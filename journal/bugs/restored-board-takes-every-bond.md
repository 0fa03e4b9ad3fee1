# After the board was restored, the log gave receipts that it could not prove

**Found** by a tester of the operator's tools. All seven board nodes were restored, the watches were cleared, and the log was resumed. It paid, answered `not_sealed` for every new receipt, and lost two bonds in a row. A log that had crashed with windows open also gave a receipt in window 32, while the board had reserved 3.

**Cause.** The log's mirror kept the abandoned records and refused every new certificate, which was only logged. `WindowPolicy` asked whether the lane was behind the board, and never whether it was ahead.

**Fix.** A lane issues nothing while the board shows fewer seals than it has mirrored, or lacks the window that it would fill. That only delays, since a view that is a moment old looks the same. Meanwhile it reserves only the forgotten windows. A window that the board has reserved anew is closed. Once a certificate contradicts the mirror, the lane stops and `status` says why. The way out is the watch's: a person moves the old records aside.

Emptying the mirror unasked was rejected. It would destroy one side of a fork, and readers use its files without a lock.

**Not tried.** Records that were already packed into an object store, and rotations or amendments that the board has forgotten.

**Tests.** `RestoredBoardTest`. On real processes the lane stopped and said why, and after those steps it paid and proved again, with its bond.
