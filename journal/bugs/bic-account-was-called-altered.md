# A sound debit to `BIC/NUMBER` was called altered

**Found by** independent testing of tables and statements.

**How it showed.** The statement gave only the number. Its return with no reference passed as a `credit`, as did one from an account padded with zeros.

**Cause.** `reconcile` knew only routing numbers as prefixes, and payees only by exact numbers.

**Fix.** `PayeeAccounts` holds the spellings. A camt's BIC is now read too, or the same number at another bank would have matched. A payee is also remembered without leading zeros.

**Cost.** `--settle` needs the BIC on the line, as it needs a routing number. Payees of earlier statements are known without their zeros once those are read again.

**Test.** `LastingFindingsTest.anAccountThatBeginsWithABicIsKnownByItsNumber`, `aPayeeIsKnownWithOtherLeadingZeros`
