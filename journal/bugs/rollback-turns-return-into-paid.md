# A payment that had come back read `paid` after a rollback

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The statement showed the debit and the return, and every step reported success.

## Cause

`doubts settle --statement` ignored returns.

## Fix

[Only a sole clear debit settles](forgotten-unpaid-row-ruled-executed.md). The command names the payment, says to record
the return, and exits with 1.

## Cost

A person records those returns again.

## Test

`ReconciliationTest.onlyASoleClearDebitSettlesAForgottenPayment`
