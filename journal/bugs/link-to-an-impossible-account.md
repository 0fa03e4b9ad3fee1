# A link to an account that could not exist gave a complete statement

**Found by** independent testing of 0.5.0 (`link-to-an-impossible-account-is-complete`).

**How it showed.** A spreadsheet dropped an account's leading zeros. The log would have refused to pay that number, but made a link for it. The statement lacked a wage of 1,200.00, and was "Complete and verified".

**Cause.** `PassbookMaker` checked only IBANs, and never the bank's form.

**Fix.** An account that does not fit its bank's form gets a link only if some lane has counted an entry for it. A plain refusal would have locked a worker out of their history once a form is narrowed, and the log keeps no earlier forms.

**Cost.** Only a request with such an account asks the lanes. It gets 503 while a lane has no leader, or one of 0.5.0.

**Test.** `PassbookMakerTest.anAccountThatItsBanksFormRulesOutIsAMisfit` and `KnownAccountsTest`.
