# One rejected cash-out paused its bank

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

A file of one SEPA Instant transfer was rejected with `AB10`, a fault at the payee's bank. No later cash-out left.

## Cause

A file whose transfers were all refused counted as the payer's fault, even if it had only one.

## Fix

A file of one pauses the bank at once only if its code names the payer or the file. With a code that one payee can draw, it stays in doubt
for a person. `BlockedAccounts` counts such files, and the third in a row, with nothing going through in between, pauses the bank.

## Cost

If the fault is the payer's after all, two more transfers are in doubt before the pause.

## Test

`PayeesCodesTest` fails without the fix. The script that showed the bug now passes.
