# A lost transfer was never sent again at a low rate limit

## Found by

Independent testing of the bank connectors.

## How it showed

It was looked up for ever.

## Cause

The look-up took a turn, and the next was further off than a request may wait.

## Fix

A resend uses no grant, so it now waits for up to two more turns. Lists of returns take a quarter of the turns at most.

## Cost

With a very small share of the limit, returns are heard of later.

## Test

`KeysTest.aLostTransferIsSentAgainThoughItsLookUpTookTheOnlyTurnInSight`.
