# One odd item spoiled a bank's whole list

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

One return with a further field kept every later return from being recorded, and `status` exited 0. One remark in Latin-1 left 19 executed
transfers in doubt.

## Cause

Each list was read whole or not at all, and the same list was then asked for again.

## Fix

- Each result, return and Stripe event is read by itself. A list of the wrong length still settles nothing.
- A return that cannot be read is not recorded. `status` names it until a person has recorded what came back. It also names a list that is
  unreadable three times in a row.
- Bytes that are not UTF-8, and control characters, are replaced before an answer is given up.
- An enquiry whose answer is still unreadable is halved, until the odd attempt is alone.
- The last line of a stream counts without its line break.

## Cost

A bank that garbles every answer is asked up to twice for each attempt. An odd return with no reference is named for as long as the bank
lists it, and until the gateway restarts. One with no amount, of which a person has recorded a part, is named again after a restart.

## Test

`HttpBankTest`, `HttpReturnsTest` and `StripeProviderTest` fail without the fix. `PartsTest` covers what `status` names of an odd return.
Both scripts that showed the bug now pass.
