# A lone debit above a second header was passed over

## Found by

Independent testing of the clients and connectors.

## How it showed

Two exports were joined. The first held one debit that nobody had decided, and `reconcile` exited with 0.

## Cause

Any header with one row and no reference was taken for a summary of the account.

## Fix

A row with an amount is passed over only if it calls itself a balance, or its headings are those of an account's totals.
Otherwise its header counts, and all below the second is `unreadable`.

## Cost

An unusual summary must be deleted from the file.

## Test

`ReconciliationTest.aLoneDebitAboveAnotherHeaderIsNotTakenForASummary`
