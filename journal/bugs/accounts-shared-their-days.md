# One account's statements covered another's days

**Found by** independent testing of statements and files. A funding account hid a gap in the paying one, or had its payments called missing.

**Cause.** Runs of days were built from all statements together, and a table's account was named by its currency.

**Fix.** `AccountDays` keeps each account's runs and gaps. A table may have an `own_account` column, with a chain of balances for each account.

**Cost.** A profile that was confirmed earlier must be told that column. Tables that name no own account are [told apart by their balances](exports-of-one-day-hid-a-repeat.md).

**Test.** The rows of `StoriesTest.eachAccountHasItsOwnDays`, of which three fail at e795ae19. The four original stories now pass on a real cluster.
