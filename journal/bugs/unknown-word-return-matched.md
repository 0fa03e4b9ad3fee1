# In an export without signs, a return in unknown words was matched

## Found by

A reading of the project's own journal and manual.

## How it showed

A row with no sign and a word that no list had was counted as the payment.

## Cause

A row was a payment unless a known word said otherwise.

## Fix

Such a row matches only if its direction is stated, or it has no cell that could hold a mark. Otherwise it is
`unreadable`.

## Cost

An unsigned export with free text needs a `direction` column.

## Test

`ReconciliationTest.moneyThatCameBackOrNeverLeftIsNotThePayment`

## Since

A list with no signs is read only by a [confirmed profile](../statement-profiles.md). If its text varies, the person must say that every row is a debit.
