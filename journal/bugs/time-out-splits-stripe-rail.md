# A 408 from Stripe could put one gateway on a rail of its own

## Found by

Independent testing of the bank connectors, by reading.

## How it showed

A gateway that got 408 when it asked whose its key was took the key for one that may not read its account. Until it restarted, no
other gateway could resend its transfers.

## Cause

Every status under 500 but 429 counted as a lasting answer.

## Fix

It asks again after a 408 too.

## Cost

None.

## Test

`StripeAccountTest.aNewKeyIsNotUsedUntilStripeHasAnsweredAboutIt`.
