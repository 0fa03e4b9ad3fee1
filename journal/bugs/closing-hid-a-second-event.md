# `--close` hid a later event that read the same

**Found by** independent testing of the clients, on real processes.

**How it showed.** A false return was closed, undone and recorded again, and was not named. Nor was a second stray debit of a closed day and amount, in another camt.054.

**Cause.** A closing was the hash of a finding's words, and two advices' equal lines counted as one booking.

**Fix.** The hash also has the count of changes to that payment's returns. Advices' lines with different bank references, or else times, are two.

**Cost.** A stray line that is advised again under a new reference must be closed again. So must a payment's finding after a rollback, when the ledger's changes are read anew.

**Tests.** `LastingFindingsTest.closingAReturnHidesNoLaterOneOfTheSameAmount` and `closingAnAdviceHidesNoOtherOfThatDay` fail without the fix.
