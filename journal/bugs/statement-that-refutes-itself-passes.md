# `reconcile` passed statements whose own figures showed a debit that they did not list

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

With 500.00 left out, it exited 0 for a camt with both `PRCD` and `OPBD`, a camt whose `TxsSummry` counted four entries of three, and tables with opening and closing rows or a running balance. A debit to a named firm that was called "Closing balance" passed in a `Debit` column.

## Cause

Two opening balances switched the check off, a summary was never read, and a table's balances were never added up. Only a minus counted as a debit.

## Fix

`OPBD` wins over `PRCD`, and a camt.052 is added up too. `CamtSummary` requires no fewer entries than are counted. `BalanceChain` follows a table's
balances in any order of rows, where every row moves the balance by its own amount. A column that mostly does not follow the amounts is left alone, since some banks repeat the day's balance.

## Cost

A table that was filtered, or mixes two accounts, is `unreadable` if it keeps its balances.

## Test

`ReconciliationTest.aCamtWithTwoOpeningBalancesIsAddedUpToo`, `aCamtMustHaveTheEntriesThatItsSummaryCounts`, `aTablesRowsMustLeadFromBalanceToBalance`
