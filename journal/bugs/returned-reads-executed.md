# A returned payout read `executed`

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A repeat gave that status, and the command exited 0.

**Cause.** `isExecuted` was true for a payout that had come back, and the status followed it.

**Fix.** It has the status `returned`, with `spendable` false, and `payout` exits 1. See [Returns, and look-ups](../needing-a-person.md#returns-and-look-ups).

**Test.** `PayoutsTest.aPaymentThatComesBackIsInTheFeedAndInTheAnswerToARepeat` and `FeedTest.everyChangeToWhatCameBackHasOneEventThroughAChangeOfLeader`.
