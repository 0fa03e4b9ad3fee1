# A payout with a `ref` gave away its whole receipt before any gateway had it

## Found by

Independent testing of the core, by reading. A test then showed it.

## How it showed

With the gateways frozen, the call's answer said `at_bank` and held a receipt that any gateway would pay, even after the named
payment had come back.

## Cause

A payout that is being handed over reads `at_bank`, and the receipt was withheld only for `not_sent` and `unknown`.

## Fix

An answer that is given because the wait is over holds only the public part of such a receipt.

## Not taken

The word stays `at_bank`, which the manual defines as being handed over and which invites nothing. `not_sent` could be false, and
`unknown` would be the usual answer for every slow bank.

## Cost

The whole receipt of one that is slow at its bank takes a look-up.

## Test

`FollowingRefsTest.aClawBackThatNoGatewayHasAnsweredForKeepsItsReceipt`.
