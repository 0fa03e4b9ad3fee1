# A release in an unfetched file was not recalled if a later one had left

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** After an undone return, only one of two releases fitted. The later had been fetched, the earlier was handed out too, and 120 left a hold of 90.

**Cause.** Both read `at_bank`, so the earlier counted first. The log recalled only the later, in vain.

**Fix.** What a recall fails to stop counts as having left, and the others are judged again.

**Cost.** A gateway that lacks the bank's directory, or is short of time, withdraws a transfer only later. The log may then cancel one release more than it had to.

**Tests.** `TurnsTest.aReleaseThatHasLeftCountsBeforeAnEarlierOneInAnUnfetchedFile` fails without the fix.
