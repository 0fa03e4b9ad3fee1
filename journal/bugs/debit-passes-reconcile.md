# `reconcile` passed holds and claw-backs that were paid out, and debits that it took for balances

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

It exited 0 for an unsigned row that said Debit and bore a hold or claw-back, for a debit with the text "Balance" or "Closing balance", and for an undated total that was not the sum.

## Cause

The word Debit outside a direction column left the movement unstated, which fits every kind. `BalanceRows` went by the word alone.

## Fix

Such a row is a payment out. A balance must agree with a column of balances. With no such column, a negative one must name nobody but the holder. An undated total must add up too: over all rows, since the last total, for its currency, or with the rows that are not booked.

A debit that says only "Balance", with no name, account or column of balances, is [unreadable](unclear-row-or-lone-page-passes.md). So is a total above every transfer that is not their sum, unless it can only be a credit.

## Cost

A total that counts anything else, such as the opening balance, is a finding.

## Test

`ReconciliationTest.aRowThatSaysDebitIsNoHold`, `aTablesOwnFiguresShowADebitThatItLacks`, `aTransferIsNotTakenForABalanceOrATotal`. One case of the last let a wrong undated total pass, and now expects a finding.
