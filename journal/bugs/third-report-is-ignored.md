# A file bank's second change of its word did nothing

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

Rejected, settled and rejected again stayed `paid`. Settled, returned and settled again stayed `returned`. Neither left a new note.

## Cause

Reports were a set with no order, and only a kind of word that had not been said before was news.

## Fix

Reports are numbered as they are filed. One that reverses the last word on a transfer leaves a note, unless the same bytes were filed before.
If its status or code is new for that transfer, the ledger also records the return, or takes it back.

## Cost

A report that only repeats an older wording leaves the outcome to the person, since reports can be delivered out of order. So does a
return that follows the bank's own undo.

## Test

`LaterReportsTest.aThirdReportIsNotedIfItIsANewOneThatReversesTheSecond`, `theLedgerHearsOfAThirdWordUnlessItMayBeTheFirstAgain`,
and `MoneyBackTest.aBankMayTakeItsReturnBackForGood` in the ledger.
