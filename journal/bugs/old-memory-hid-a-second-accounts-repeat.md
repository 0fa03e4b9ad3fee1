# A memory of 0.3.0 hid a repeat on a second account

**Found by.** Independent testing of `reconcile`.

**How it showed.** Release 0.3.0 read one account's debit. After the upgrade, the same payment's debit on another account that day exited 0.

**Cause.** An old line has no account, so any equal line of its day counted as its second reading.

**Fix.** The old memory does have each statement's account and days. A line replaces no old one if all old statements of that day are of other accounts. The two are a `possible_repeat` until the old statement is read again.

An old line with no statement of its day, as from a notification, is still replaced by any account's. Its own account's statement then shows the repeat, as `LastingFindingsTest.aRepeatOfAnAdviceThatAnEarlierReleaseKeptShowsOnItsOwnStatement` checks. The old memory has nothing that could tell sooner.

**Cost.** None.

**Test.** `LastingFindingsTest.anotherAccountsDebitDoesNotReplaceOneThatAnEarlierReleaseKept` fails without the fix.
