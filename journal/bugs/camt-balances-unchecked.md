# `reconcile` passed a camt whose balances showed that a debit was left out

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

A statement's closing balance was 700.00 below what its entries gave, and `reconcile` exited 0.

## Cause

Only the balances' dates were read.

## Fix

`CamtBalances` adds up each statement's booked entries, and a difference is `unreadable`. Pages [are added up together](camt-with-hidden-debit-passes.md). It says nothing of a statement whose balances are both zero or are not one opening and one closing.

## Cost

A statement from which entries were removed no longer passes.

## Test

`ReconciliationTest.aCamtsEntriesMustLeadToItsClosingBalance`
