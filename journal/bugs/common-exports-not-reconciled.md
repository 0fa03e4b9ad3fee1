# Clean statements with three banks' headings did not reconcile

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

Two columns for the payee's account refused the file. Under an unknown heading every row was `unchecked`. A total called "Summe" was `unbacked`.

## Cause

That column could not repeat, and accounts and totals were known only by lists of words.

## Fix

The column may repeat, and the filled cell counts. `AccountColumn` also weighs unknown columns that hold IBANs, unless there is only one and it never changes. A row with one text and no date, account or reference is a total if it is the sum of the transfers above it and all of those have dates.

## Cost

None.

## Test

`ReconciliationTest.aBanksOwnLayoutNeedsNoEdit`, `aTransferIsNotTakenForABalanceOrATotal`, `theStatementsOwnIbanIsNotTakenForThePayees`
