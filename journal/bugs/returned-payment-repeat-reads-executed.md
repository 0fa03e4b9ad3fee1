# A repeat read `executed` after its return had been recorded

**Found by** independent testing of the core under load. It is a hole in [an earlier fix](returned-payment-reads-paid-in-outage.md), which mended only the look-up.

**How it showed.** A receipt was paid at a gateway and returned. The ledger's leader was then paused for 0.8 s while the decision was sent to `/v1/payouts`. The answer was `executed` and `paid`, in 8 tries of 9.

**Cause.** The look-up timed out, so the log took the receipt to a gateway. That said `already_spent`, which tells nothing of returns, and the log passed it on as `paid`.

**Fix.** After `already_spent`, the courier asks the ledger before it tells a caller. That also covers a first try that is repeated after a lost answer.

**What else was considered.** A second look-up for repeats alone would have missed such a first try.

**Cost.** One more call for such a payout. It stays `pending` if the ledger does not answer.

**Test.** `FeedTest.aRepeatThatFindsItsReceiptSpentTellsWhatTheLedgerThenSays`.
