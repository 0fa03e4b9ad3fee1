# `reconcile` passed over rows that had moved money

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

It exited with 0 over a debit to a firm called Total, a debit whose source was Balance, and a credited return whose status
was Rejected.

## Cause

One word in any cell made a row a balance. A status of failure dropped a row, whichever way its money went.

## Fix

`BalanceRows` ignores a column in which payments have the same word. A bare Balance or Total counts only if nothing else
describes the row. A total with a date or other text must be the sum of the rows above it. A failed credit that has a
reference, or speaks of a return, is `unreadable`.

## Cost

A dated total that is no such sum is reported. So is a failed claw-back in a file with no `kind`. A row that says only Total,
with no date, was taken at its word until [a later fix](debit-passes-reconcile.md).

## Test

`ReconciliationTest.aTransferIsNotTakenForABalanceOrATotal`,
`ReconciliationTest.moneyThatCameBackIsNamedThoughItsStatusSaysFailed`
