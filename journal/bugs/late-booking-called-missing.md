# Sound payments were called `missing` or `unbacked`

## Found by

A reading of the project's own journal and manual.

## How it showed

A payment that the bank booked a day after its seal was `missing`. One that was ruled executed after a rollback was
`unbacked`.

## Cause

Payments were expected on their seal's day. The ledger has no bank for such a ruling.

## Fix

If a statement's own payments show that the bank books late, what it lacks near its ends is `other_statement`, with exit
3. Shifting the period would have let a lost day pass. For a ruling, the decision names the bank, since only that bank's
key opens it, so the ledger's format is unchanged. A gateway lists the slots with no bank, so one that a statement lacks is `missing` too.

## Cost

A new finding. A late payment is still `missing` if nothing on the statement shows the delay. The ledger is read twice
for the period, and a ruled payment is missed only if the log gives its key.

## What stayed open at first

Take two payments of one day, and a statement of that day that lists only the first. If the bank has lost the second,
the manual promises `missing` and exit 1. If it books it tomorrow, the statement, the log and the ledger are just the
same. No rule on those can be right in both cases.

Calling what a statement lacks from its last day `other_statement` was tried. It passes the late case and fails the lost one in
a test whose input was the same to the byte. With daily statements no
payment would ever be `missing`, since the next day's does not expect it. Going by the order of the seals has the same
fault for the day's last payments.

So `missing` says only what the statement shows: the bank reported the payment executed, and does not list it here. Its advice now says not to
issue it anew, and to reconcile both days as one file, which gives the right verdict either way.

## The second fix

That argument holds for one statement alone. With [memory](../statement-memory.md), the payment is `awaited` on the first day, and the next
statements show which case it was. `other_statement` is gone.

## Test

`StatementMemoryTest.aPaymentThatItsBankBooksADayLateIsAwaitedAndThenMatched`, `aPaymentIsMissingOnceUnbrokenStatementsCoverItsBookingDaysAndUntilItIsReturned`,
`ReconciliationTest.aPaymentThatWasRuledExecutedAfterARollbackIsBackedByItsDecision`, `aRuledPaymentIsMissedByTheBankWhoseKeyOpensIt`,
`RollbackTest.aPaymentThatWasRuledOnIsMissedFromItsBanksStatement`
