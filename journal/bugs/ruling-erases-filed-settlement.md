# A ruling on a reopened transfer erased a settlement that was already filed

## Found by

Independent testing of the bank connectors, on real processes. [An earlier fix](ruling-on-reopened-is-not-kept.md) had caused it.

## How it showed

A file bank rejected 1,000 transfers, accepted them and settled them. A list of `rejected` rulings came just after the last report, and 227 paid payouts stayed `rejected`.

## Cause

A ruling deleted the settlement that was waiting for the ledger. That is right for a held attempt, whose dispute the person is there to settle, and rulings on reopened slots had begun to take the same path.

## Fix

A ruling on a slot that holds no attempt deletes no settlement, and is declined while one waits. That covers slots that a rollback has forgotten too.

## Cost

One more look at the directory for each such ruling.

## Test

`LaterReportsTest.noRulingTakesAwayASettlementThatTheLedgerHasYetToHearOf`.
