# A hold whose `ref` was paid was listed as `awaiting_ref`

## Found by

Independent testing of the core under load and faults.

## How it showed

Holds waited past the age limit because their bank was down. About half were listed with a reason that sent the person to a payment
which had been executed.

## Cause

The reason was read from the group that the payout was in when it stopped. One with a `ref` moves between two groups on every try.

## Fix

Before that reason is entered, the `ref` is judged. If it would let the payout go, the reason is `too_old`.

## Cost

One look-up for each such payout. If the named decision's lane or the ledger does not answer then, the reason is still
`awaiting_ref`.

## Test

`FollowingRefsTest.aClawBackThatOnlyItsBankHeldUpIsListedAsTooOld`.
