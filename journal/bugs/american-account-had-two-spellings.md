# A stranger's American account passed for the payee's

**Found by** independent testing of statements and files. The right number at another bank was settled, and a bare number hid stray debits and returns.

**Cause.** Only one comparison knew that a statement gives the bare number, and the camt's agents were never read.

**Fix.** The agent's routing number is part of the account. `Opener.spellingsOf` gives every spelling. For doubt, the last four characters are enough, so masked and padded numbers count.

**Cost.** `--settle` leaves a payment to a person if its line has no routing number.

**Test.** `StoriesTest.anAmericanAccountIsOneAccountInEachSpelling` and `onlyAnAccountWithItsRoutingNumberSettles`. They fail at e795ae19. The four original scripts now pass.
