# `reconcile` refused or misread payment providers' exports

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A fee inside the amount gave `altered`. It refused `gross`, `fee` and `net` columns, a period that ends at `T24:00:00`, a currency sign among unknown headings, a table about the account above the header, and a separator at the end of each row.

**Cause.** The readers knew none of those forms.

**Fix.** They read all six.

**Test.** `ReconciliationTest.aFeeMayBeInsideTheAmountOrBesideIt`, `thePeriodCoversTheDaysThatTheStatementBooks`, `aSignInTheAmountsHeadingMakesAHeaderAmongUnknownOnes` and `aBanksOwnLayoutNeedsNoEdit`.
