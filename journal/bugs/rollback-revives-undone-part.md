# A part that had been undone was told again after a rollback

**Found by** independent testing of the ledger's rollback guard.

**How it showed.** After the manual's restore, a look-up gave `paid` with 900 of 1,000 back, and every step exited 0.

**Cause.** Only whole returns were put in doubt, and any new part confirmed the old ones.

**Fix and cost.** See [the lists of returns](lists-show-returns-in-doubt.md).

**Test.** `ReturnsTest.aPartFromBeforeARollbackIsInDoubtUntilAPersonGivesTheTotal`.
