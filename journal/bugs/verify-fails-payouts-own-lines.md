# `verify` called true receipts false in the file that `payout` wrote

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

Each unchanged line failed with "'status' is not what the proofs say".

## Cause

`ItemVerifier` took only the status `issued`, and read a refusal's `reason` as the decision's.

## Fix

A payout's line is `signed`, and the result says that its outcome, status and reason are not proved. Its reference is checked with the other fields.

## Cost

None.

## Test

`WorkerFilesTest.aPayoutsLineIsASignedReceipt`
