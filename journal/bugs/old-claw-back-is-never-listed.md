# A claw-back whose payment came back under 0.2.x was never listed

**Found by** independent testing of upgrades, on real processes.

**How it showed.** Under 0.2.x, 100.00 was paid, 30.00 was clawed back, and the payment was returned. After the upgrade the claw-back needed no person, so nobody refunded the worker.

**Cause.** The leader reviews what the book marks as an outcome changes. Those releases made no marks.

**Fix.** The leader searches the pages from before the first reservation for payments of which money is back. The command `ReviewOlder` marks them, and keeps the place for the next leader.

**Cost.** One read of those pages, and a command for each 64. A claw-back that was refunded by hand is listed too, since the log cannot know that.

**Test.** `ReservationsTest.aClawBackWhosePaymentCameBackUnderAnOlderReleaseGoesToAPersonOnce`.
