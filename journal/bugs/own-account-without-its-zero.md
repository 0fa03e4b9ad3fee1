# An own account without its leading zero counted as a second account

**Found by** independent testing of `reconcile`, as a lead. A spreadsheet saved `0532013000` as `532013000`, and each debit that was read in both forms was `repeated`.

**Cause.** `OwnAccount` compared the names as text.

**Fix.** It drops a plain number's leading zeros before it compares.

**Cost.** None.

**Test.** `StoriesTest.anOwnAccountMayLoseItsLeadingZero`. Two rows failed without the fix.
