# A bank's correction was recorded as a return

## Found by

Independent testing of payout files, statements and the client.

## How it showed

A repeat that the bank reversed made the payment `returned`, though the worker kept it. An earlier change netted the
lines of one statement, which left a repeat recalled on a later one.

## Cause

Any credit with the reference counted as a return.

## Fix

`MoneyBack.isBanksWord` is the one rule. It takes a single camt credit that is coded as a return and not as a reversal,
in an entry that adds up, beside at most the payment's one debit. With no debit in sight a return code is not enough,
since a payee may send a repeat back: the reason must be one that would stop any transfer to that account. Otherwise the
finding gives the `tallyway returned` command.

## Cost

A person confirms all other returns.

## Test

`ReconciliationTest.onlyTheBanksCodeForThatVeryTransferRecordsAReturn`
