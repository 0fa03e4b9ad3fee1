# Another Stripe account's key paid a transfer in doubt again

## Found by

Reading the project's own records, and then independent testing on real processes.

## How it showed

The token file got the key of another account. That account knew neither the transfer nor its idempotency key, and paid it. A new
`rail` did not help, since it took effect only at the restart.

## Cause

The rail was named once, by the URL, and the key was reloaded.

## Fix

`StripeAccount` asks Stripe whose each key is before it is used, and the account is part of the rail's name. A key that may not
read its account is a rail by itself. A rail may now change while a gateway runs, so it is checked again as a transfer leaves and
as an enquiry returns.

## Not taken

Refusing any other account under the same `rail` was considered. It would stop payments at each routine change of a restricted
key.

## Cost

One request for each key. Stripe attempts that are in doubt across the upgrade are another rail's: they settle if Stripe finds
them, and otherwise need a person.

## Test

`StripeAccountTest`, `KeysTest.whatIsInDoubtIsNotSentToARailThatCameWhileTheGatewayRan`.
