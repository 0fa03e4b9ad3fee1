# A return was dropped while the ledger waited for the bank's answer

## Found by

Independent testing of payout files, statements and the client.

## How it showed

`reconcile` said that the money came back, recorded nothing, and the payout later read `paid`.

## Cause

The command took any answer of the ledger's for success.

## Fix

Unless the ledger then has the return, the command says so, and prints what to run.

## Cost

None.

## Test

`RecordingTest`
