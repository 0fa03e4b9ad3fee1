# A credit from before a worker's first payment was called a return

**Found by.** Independent testing of `reconcile`.

**How it showed.** A worker sent 0.01 to verify an account. Once they were paid, days later, every run reported it as `returned`.

**Cause.** The memory knew which accounts were paid, but not since when.

**Fix.** It keeps each payee's first day: the eve of the seal, or an earlier booking. A credit from before that is funding, unless its words tell of a return. Payees that 0.3.0 kept have no day, and count as always paid.

**Cost.** 8 bytes for each payee. A return with no reference, code or words shows only once a statement with an earlier payment to that account is read.

**Test.** `LastingFindingsTest.aCreditFromBeforeAnAccountWasPaidIsNoReturn` fails without the fix.
