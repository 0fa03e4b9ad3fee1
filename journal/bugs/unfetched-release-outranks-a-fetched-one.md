# A release in an unfetched file was not recalled if a later one had left

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** After an undone return, only one of two releases fitted. The later had been fetched, the earlier was handed out too, and 120 left a hold of 90.

**Cause.** Both read `at_bank`, so the earlier counted first. The log recalled only the later, in vain.

**A fix that was undone** counted what a recall failed to stop as having left, and judged the others again. But a gateway that does not serve the bank stops a transfer only later, so the release that fitted was cancelled too, in 8 of 8 runs. The bug is open. A fix needs the ledger's word on whether a file was fetched.

**Test.** `TurnsTest.aReleaseThatHasLeftCountsBeforeAnEarlierOneInAnUnfetchedFile` shows it.
