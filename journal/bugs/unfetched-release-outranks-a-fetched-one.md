# A release in an unfetched file was not recalled if a later one had left

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** After an undone return, only one of two releases fitted. The later had been fetched, the earlier was handed out too, and 120 left a hold of 90.

**Cause.** Both read `at_bank`, so the earlier counted first. The log recalled only the later, in vain.

**A fix that was undone** counted what a recall failed to stop as having left, and judged the others again. But a gateway that does not serve the bank stops a transfer only later, so the release that fitted was cancelled too, in 8 of 8 runs.

**Fix.** After a recall that stopped nothing, the log asks `/v1/payments/departures`, which any gateway answers from the ledger. Only a transfer that was handed to the transport counts as having left, and the others are then judged again.

**What is left.** The ledger has no such word for a transfer that is pending at a bank without files, or lies in a plain outbox. An earlier one in an unfetched file then still counts first.

**Cost.** A new route, and a read and a command of the ledger's for each misfit that a recall has not stopped.

**Tests.** `TurnsTest.aReleaseThatHasLeftCountsBeforeAnEarlierOneInAnUnfetchedFile` fails without the fix. The next test there guards against the undone one, and the one after it shows what is left. `FaultsTest.theLedgerSaysWhetherATransferHasLeftInAFile` has a real ledger.

That is now fixed: [a recall takes back, and never cancels](../a-recall-takes-back.md).
