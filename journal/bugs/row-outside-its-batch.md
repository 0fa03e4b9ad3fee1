# A payout seemed to wait in a batch that lacked it

**Found by** independent testing of 0.5.0 (`row-outside-its-batch-reads-logged-and-not-sent`).

**How it showed.** A release that awaited its `ref` was sent without `--batch`, and then with it. The second run said "logged and not sent", and exited 0. The batch was cancelled, and the release was paid with no approval.

**Cause.** A repeat's result does not name its batch, and a row that waits for anything looks like one that waits for approval.

**Fix.** The log refuses an unsent payout's repeat in another batch, so every client learns of it. One that has left or ended is still answered with its outcome, so that a file can be run again under a new name. The command no longer replaces the refusal's words with "other content".

**Cost.** A repeat in a batch reads its slot's origin.

**Test.** `ChangedOutcomesTest.anUnsentPayoutIsNotSaidToWaitInABatchThatLacksIt`.

**The fix caused a bug,** which its tester found. It went by the book, which lags the ledger, so 20 of 20 payouts that had just been paid were refused. It now goes by the ledger's word. `BatchesTest.aPayoutThatHasJustBeenPaidSaysSoWhenItIsRepeatedInABatch` shows that.
