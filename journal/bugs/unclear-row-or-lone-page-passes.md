# `reconcile` passed one page of a camt, and debits that looked like a balance or a total

## Found by

Independent testing of the clients and the bank connectors, and a reading of the code.

## How it showed

It exited 0 for page 1 of an unfinished camt, for a debit whose only text was "Balance", and for an undated debit that equalled the sum above it.

## Cause

Page numbers only switched the check of the balances off. A row that could be read in two ways was read in the one that passes.

## Fix

All three are `unreadable`, with the cause. `CamtPages` requires pages to run from the first to the last. An `INTM` balance with no page numbers marks a lone page too, from which a tester saw a return recorded. A bare balance that
could be a debit needs a column of balances, or another balance from which the transfers lead to it (`StatedBalances`). An undated sum
must call itself a total. A word that is not known now fails the row, where any word used to pass it.

## Cost

Pages that come as separate files must be joined, and record no return until then. A lone overdraft called "Balance", or a total in
a language that is not known, needs its text changed.

## Test

`CamtListingTest.norDoesOneWithAnIntermediateBalance`, `ReconciliationTest.aCamtMustHaveAllOfItsPages`, `aBalanceThatMayBeADebitMustFollowFromAnother`, `aTransferIsNotTakenForABalanceOrATotal`. One case
of the last, and one of `aCamtsEntriesMustLeadToItsClosingBalance`, held the wrong pass and now expect a finding.
