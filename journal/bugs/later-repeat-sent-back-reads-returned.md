# A payment was recorded as returned when only a repeat of it came back

## Found by

Independent testing of payout files, bank statements and the worker's tools.

## How it showed

A later camt.053 with no `FrToDt` had a second debit and its return. The payment became `returned`, though the worker had it.
So it did beside a repeat or a reversal with no reference, and when another transfer's return mentioned it.

## Cause

With no stated period, any sole debit was taken for the first. Lines with no reference were not weighed. All of a return's
text was searched for a reference.

## Fix

A return whose reason would not stop both transfers needs a statement that lists all bookings from the payment's seal on.
That is its stated period, or a camt.053's booked days, and `--from` does not widen it. `StrayDebits` holds back a return if
a line with no reference may repeat the payment or undo the return. A return with another `EndToEndId`, with two references,
or in an entry of more than itself is not recorded.

## Cost

A person confirms more returns, with the command that `reconcile` prints. Without `FrToDt`, days are taken as UTC. A camt.053
with no date at all, which the standard forbids, is taken to cover every day.

## Test

In `ReconciliationTest`: `aDebitAndItsReturnMayBeOfARepeatUnlessTheStatementCoversTheSeal`,
`aDebitWithNoReferenceMayBeARepeatOrUndoAReturn` and `aReturnIsRecordedOnlyIfItIsOfThatTransferAlone`
