# `doubts settle --statement` ruled refused transfers executed

## Found by

Independent testing of payout files, statements and the client.

## How it showed

After a rollback, rows with the status `Error` or `Abgelehnt` became `paid` for good.

## Cause

Every row with a reference counted, even an unreadable one.

## Fix

`BookedSlots` settles only a payment whose sole line is a clear debit. The command names the others and exits with 1.
With no currency it reads only signs. A bare list of references and amounts still settles, since it has no cell that
could say anything else.

## Cost

A person rules on forgotten claw-backs, holds and unclear rows.

## Test

`ReconciliationTest.onlyASoleClearDebitSettlesAForgottenPayment`

## Since

A bare list settles nothing until a person has [confirmed](../statement-profiles.md) that its rows are debits. See `ProfileTest.aBareListSettlesNothingUntilItIsConfirmed`.
