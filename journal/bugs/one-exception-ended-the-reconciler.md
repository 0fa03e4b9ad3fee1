# One exception ended a leader's work on payouts, with no word

**Found by** independent testing of the payment core, by reading. No input is known that throws there.

**Cause.** The reconciler's errands and survey, the reading of facts, the follow-up of late facts and the rounds of batches each began a round only when the last one's future had succeeded.
After a failure, payouts were neither sent nor listed, and the feed stood still.

**Fix.** All five go through `Rounds.orElse`, which logs the failure and counts the round as fruitless. The report proposed a halt.
But a payout that throws would halt each leader in turn, and that would cost the bond.

**Test.** `NeedsPersonTest.roundsThatFailAreTakenUpAgain` makes the book's commands throw for a minute. Without the fix, three overdue payouts are never listed.
It covers the errands and the facts. The other three have no test of their own.
