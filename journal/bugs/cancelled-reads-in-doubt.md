# A repeat of a cancelled payout read `in_doubt`

**Found by** the promise check, in a `payday` run on a slow machine (seed 9149).

**How it showed.** One answer among some 170,000 called a payout `in_doubt` after its cancellation had been confirmed. It repeats every time like this: cancel by id, pause every gateway, and send the payout. All 20 read `in_doubt`.

**Cause.** A repeat asks the ledger first. When that gave `unknown`, the log presented the receipt, and took a gateway's silence, or its `in_doubt`, for "handed over". Neither shows that: a gateway also says `in_doubt` of an ending that no watch has witnessed to it yet.

**Fix.** `PayoutOrder` keeps `unknown` until a gateway says where the payout is or how it ended.

**Cost.** A repeat of a payout that really is in doubt reads `unknown` while the ledger does not answer.

**Test.** `FeedTest.aCancelledPayoutIsNotCalledInDoubtWhileTheLedgerIsSilent`. The run's seed, rate and judge are unchanged.
