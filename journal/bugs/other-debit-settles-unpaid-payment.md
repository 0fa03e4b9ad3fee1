# Any debit that mentioned a forgotten payment settled it

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

After a rollback, `doubts settle --statement` ruled three rejected payments executed: on two charges of 1.50, and on a
transfer to another account. Their workers were never paid.

## Cause

It compared no amount and no account. Only a list of words kept a charge out.

## Fix

It opens each decision as `reconcile` does, with whichever bank's key fits, and settles only a debit of that amount,
currency, account and kind. A file that names no currency is read in that of its first decision.

## Cost

The command needs the banks' keys, the gateway token, the board, and a watch or the log. A person rules on the rest, such as
a decision of release 0.1.0 on a line with no account.

## Test

`ReconciliationTest.onlyTheDecidedTransferSettlesAForgottenPayment`
