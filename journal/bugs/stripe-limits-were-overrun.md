# The Stripe adapter overran Stripe's limits, and misread its errors

## Found by

Reading the adapters against their providers' documents.

## How it showed

An idle gateway made 30 times the reads that Stripe allows. Every 429 paused the bank for 1 s, even a `lock_timeout`. A 402 ended in doubt, and a refusal with no code was sent again every 30 s.

## Cause

The adapter had the periods and limits of the generic protocol with keys.

## Fix

See [reading Stripe](../reading-stripe.md). A 402 is a refusal. One with no code is tried ever more rarely, and the log gives its reference with Stripe's words.

## Cost

An idle deployment hears of a reversal after minutes, and not seconds. A look-up of the payout still does not show why it waits.

## Test

`SparingReadsTest`, `StripeProviderTest`, `RequestPacerTest.eachPauseInARowIsLongerUntilATransferIsTaken` and `WhoseFaultTest.aRefusalWithNoCodeIsTriedEverMoreRarely`.
