# A camt passed, or recorded a return, though its pages, interim balance or summary showed a missing debit

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

`reconcile` exited 0 with 500.00 left out of a camt.052 that ends in `ITBD`, of the second of two pages, and of a camt whose summary counts only debits. The first also recorded a return that only undid a repeat.

## Cause

Only `CLBD` was an end. Any page number switched the checks off. The largest figure of a summary was held against all entries, so a credit covered a debit.

## Fix

Pages are added up together, from the first opening balance to the last closing one. With no `CLBD`, the entries must lead to an `ITBD`. Each direction of a summary is held against its own entries.

Two whole statements in one file are each checked alone. They may be of two accounts or of days apart, and nothing is claimed about a statement that was not given.

## Cost

A report of only the latest entries is `unreadable`, unless it has an `ITBD` to start from, or names a period that begins after midnight. In that last case nothing can be added up.

## Test

`ReconciliationTest.aCamtsPagesAreAddedUpTogether`, `aReportMustLeadToItsInterimBalance`, `aSummaryCountsEachDirectionApart`
