# A gateway kept the wrong key of an added bank

## Found by

Independent testing of the ways to grow a cluster.

## How it showed

A gateway had read the key of a proposal that was dropped. It refused the bank's true receipts as invalid, though every file was
right by then.

## Cause

A key was read once, and never held to the amendment.

## Fix

`BankKeys` reads it again until the trust file confirms it. Until then the bank's receipts are answered `retry`, and a wrong key
shows in `status`.

## Cost

A gateway pays an added bank only once it has heard of the amendment.

## Test

`BankKeysTest`, `EnrolmentsTest.aBankWhoseKeyIsNotConfirmedIsNeitherPaidNorRefused`.
