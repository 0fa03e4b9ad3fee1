# One bank's word returned another bank's payment

## Found by

Independent testing of the bank connectors.

## How it showed

A bank listed a reference that it was never sent, and that payout read `returned`.

## Cause

A return named no bank.

## Fix

A bank's return names the bank, and the ledger ignores it for a claim that went to another.

## Cost

None. Claims that 0.1.0 shrank have no bank, and take any bank's word.

## Test

`ReturnsTest.aBanksWordCountsOnlyForWhatWentToIt`.
