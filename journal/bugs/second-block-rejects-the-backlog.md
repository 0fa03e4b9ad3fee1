# A block of the payer's account that came back rejected every waiting wage

**Found by** independent testing of [the fix for waiting rows](waiting-rows-hold-up-their-bank.md), on real processes.

**How it showed.** A bank refused 300 wages with `AC06`, took 20, and refused all again. The other 280 were rejected for good. Release 0.3.0 rejected 32.

**Cause.** One execution ended the suspicion of the payer, and payments that had been refused before never raised a new one. The pause after ten refusals had kept those few.

**Fix.** After a long run, the first refusal that would reject raises the suspicion again. So does the eleventh in a row at any time.

**Not chosen.** Forgetting the run's refusals at each execution. Ten bad payees together would never be rejected, and would be sent again after every payment.

**What is left.** A block that comes back a second time rejects ten wages each time. By its codes it cannot be told from ten blocked payees.

**Cost.** Many bad payees together are rejected ten at a time, with 25 s and an execution in between.

**Tests.** `WhoseFaultTest.aBlockOfThePayerThatComesBackDoesNotRejectTheBacklog` and `manyBlockedPayeesAreStillAllRejectedWhileOthersArePaid`. A test in `BlockedAccountTest` demanded the fault, 60 rejections after one execution. It now demands ten after each further one.

Release 0.5.0 replaced this rule and its tests: see [what a bank means](../what-a-bank-means.md).
