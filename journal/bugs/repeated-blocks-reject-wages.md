# A third block of the payer rejected ten wages, and a second one did if few waited

**Found by** independent testing of the bank connectors.

**How it showed.** A bank refused nine wages with `AC06`, paid two, and refused again. Seven were rejected. With sixty wages it took a third block.

**Cause.** A relapse was expected only after a run of ten new payees. Payments that had been refused before made no run.

**Fix.** An earlier entry held that such a block cannot be told from blocked payees. But once a refused payment is executed, its refusal was probably the payer's. So the next refusal that would reject raises the suspicion again. When a suspicion ends, all waits end too, so that the backlog is tried while the payer is sound.

**What has no fix.** A bank that takes other payments, and yet blocks the payer whenever a waiting one is tried, answers just as it would for blocked payees.

**Cost.** After a refused payment is executed, a blocked payee's is rejected only after another execution, at least 25 s later.

**Tests.** `WhoseFaultTest.aThirdBlockOfThePayerRejectsNoWage`; `BlockedAccountTest.aSecondBlockRejectsNoneOfAShortBacklog` and the two before it.
