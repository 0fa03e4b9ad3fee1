# A bug in a read would have halted each leader in turn

**Found by** a review of 0.5.0's design. No input is known that triggers it.

**Cause.** `Lane.ask` ran a round's read outside any future, so a throw halted the node, and the next leader would meet the same payout. An errand whose step threw as it began, inside a callback, never ran again, and nothing was logged.

**Fix.** Such a read is logged and answers "cannot read now", which every caller already handles. Failing its future, as the review proposed, would have hung the callers that drop theirs. A failing disk still halts. An errand's step begins inside its round. The simulator fails on any such log line, so this hides nothing from it.

**What remains.** A throw in a query of the book itself still halts, and dropped futures elsewhere were not gone through.

**Test.** `FailingWorkTest`.
