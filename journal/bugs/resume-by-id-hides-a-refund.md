# A repeated resumption by id hid a refund

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** A claw-back was resumed over a limit, and was listed again when its wage came back. The same command then ended that listing.

**Cause.** A bare id meant whatever listing stood. Even `seen_at_ms` was compared before the command was replicated.

**Fix.** For a finished payout, a bare id means only its first listing. A new command carries the feed's length as the leader read it, and the book passes over a payout with a later event. The leader parks that one again.

**Cost.** A second listing of a finished payout needs its saved line.

**Test.** `LateOrdersTest.aBareIdEndsNoSecondListingOfAFinishedPayout` and `aListingThatOvertakesAResumptionInTheLanesLogStays`.
