# One brief lift of the payer's block rejected up to nine wages

**Found by** independent testing of the bank connectors.

**How it showed.** A bank refused nine wages with `AC06`, executed one newer payment, and refused the nine again. All were rejected for good.

**Cause.** A relapse was expected only after a run of ten payees, or once a refused payment had been executed. A run of three was enough to suspect the payer, but not to expect the block back.

**Fix.** A relapse is expected after any run of three.

**Cost.** Three to nine payees whose own accounts are blocked, and who are refused in a row, wait for one more execution, at least 25 s later.

**Still open.** A second such lift rejects up to ten wages, and the first does if only one or two wait. The bank then answers just as it would for blocked payees, so any rule that ever rejects those has such a number. A higher one delays every true rejection by as many executions. That was not tried.

**Tests.** `BlockedAccountTest.oneLiftForANewerPaymentRejectsNoneOfAShortBacklog` failed before the fix. The next one shows what is open.
