# The page demanded the wrong account of a joint link, and said that all was shown

**Found by** a tester, in Chromium on a real cluster.

**How it showed.** With a claw-back withheld from the second account, the demand went to the first. A green card said that what was missing was now in the statement. A reload began again with the first.

**Cause.** The page offered the action of its gravest part, and an answered part stayed the gravest.

**Fix.** One demand covers every part, side by side, and its ending is told when all have ended. A reload takes them all up.

**Cost.** A count's demand for each passbook while the watches are behind, so 14 for an IBAN at every bank.

**Test.** `web/test/drills.test.ts`.
