# Resends ignored a bank's `requests_at_once`

## Found by

Reading the bank connectors.

## How it showed

With 12 lost transfers and a limit of 2, all 12 were sent again at once.

## Cause

A resend took a turn under the rate limit, but went past the queue that counts open requests.

## Fix

It books room and waits in the same queue as a first transfer. If it is dropped from there, it stays in doubt.

## Cost

Resends wait behind other transfers of their priority.

## Test

`KeysTest.resendsKeepToTheRequestsThatABankTakesAtOnce`.
