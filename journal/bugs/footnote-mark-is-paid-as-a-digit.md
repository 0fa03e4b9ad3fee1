# A table paid `125¹` as 1,251.00

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

The row was paid, and the command exited 0.

## Cause

`Cells.word` applied NFKC, which turns raised and circled digits into plain ones. Accounts and bank statements had the same fault.

## Fix

Such marks, and raised letters, are left as they are. The amount or account is then refused like any other with a stray character. Wide
digits and letters are still read.

## Cost

None.

## Test

`DecisionTableTest` fails without the fix. The script that showed the bug now passes.
