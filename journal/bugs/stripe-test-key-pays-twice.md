# A Stripe account's test key made a live transfer pay twice

## Found by

Independent testing of the recent fixes to payments, on real processes with a stand-in for Stripe.

## How it showed

A live transfer's answer was lost, and the token file got the same account's test key by mistake. Test mode did not find the
transfer, and refused its resend for good. That freed the claim, and the live key paid it again.

## Cause

The rail was named by the account's id, which both modes share, though each has its own transfers and idempotency keys.

## Fix

The key's prefix makes test mode a rail of its own, so it neither resends nor frees a live attempt.

## Cost

None.

## Test

`StripeAccountTest.anAccountsTestModeIsAnotherRail`.
