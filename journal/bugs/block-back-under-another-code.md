# A payer's block that came back under another code rejected up to nine wages

**Found by** reading [the fix for passing refusals](passing-refusals-spared-a-blocked-payee.md), and then by independent testing of the bank connectors, on real processes.

**How it showed.** In a test, a bank refused nine wages with `AC06`, executed one transfer, and refused the rest with `MS03`. They were rejected for good.
So were two wages that waited after `FF10`, at the payer's first block.

**Cause.** A refusal under any code counted as the first of the two that reject. And only the present code was compared with those of the wage that was paid in the end.

**Fix.** The payment must have drawn the same kind of code before the execution and after it. A relapse is expected for every payment that ever drew a kind that a paid one drew.

**Cost.** A bad payee whose code changes its kind waits for one more execution.

**Tests.** `BlockedAccountTest.aBlockThatComesBackUnderAnotherCodeRejectsNone` and the three after it.
