# Three wrong answers about payouts that a limit or a batch held

**Found by** the simulator, the test of the commands, and independent testing, in that order. No release had them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a rollback of the ledger, resuming a payout over its limit answered `unchanged` for ever. | The ledger's doubt hid the book's reason, and nobody had presented the receipt, so no list of doubts had it either. | That reason outlasts a doubt. | `LimitsTest.aPayoutOverItsLimitCanStillBeResumedOnceARollbackHasPutItInDoubt` |
| A decision over its limit, sent again as a payout, was `pending` and was not paid once resumed. | The rule that keeps a repeat from being sent also kept its request from being recorded. | The request is recorded. | `LimitsTest.aDecisionThatIsAskedForAsAPayoutWhileOverItsLimitIsPaidOnceResumed` |
| An approver with other totals was told that a paid batch "stays open". | One sentence served every mismatch. | It gives the batch's state. | `BatchesTest.anApproverWhoDisagreesLaterIsToldThatTheBatchWasApproved` |

**Cost.** None.
