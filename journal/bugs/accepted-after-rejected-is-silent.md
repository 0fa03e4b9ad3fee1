# Nobody heard when a file bank accepted a transfer that had been called unpaid

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

`ACSP` or `ACWC` came after a rejection or a ruling. The payout stayed `rejected`, or had left again, and there was no note. Some
banks never say more than `ACSP`.

## Cause

Only a settlement counted as a contradiction.

## Fix

An acceptance of that transfer, or of a file from which it was not singled out, now leaves a note in `attention`.

The note alone left the payout `rejected`, which invites paying anew. So the acceptance now reaches the ledger by the way of a late
settlement, and is told again after a rollback. The slot stays spent, and the ledger withholds its ending and lists it in `doubts`
(`LateAcceptances`). If the ledger has not had the rejection yet, the gateway no longer gives it. `OutcomeCheck` also
holds each acceptance against the ledger, since a restore of the records may have lost the rejection.

## Cost

An acceptance that is delivered after its own rejection leaves a needless note, and needs a ruling unless its `CreDtTm` is earlier.
The feed's `rejected` event has gone out by then, and the next is `paid`, if it comes to that.

## Test

`LaterReportsTest.aPersonHearsOfAnyWordAgainstAnOutcome`, `aPersonHearsOfAnyWordAgainstARuling` and
`aRejectionThatTheBankTakesBackIsNoLongerGiven`; `FileBanksTest.whatItsBankAcceptsAfterAllIsInDoubtUntilItIsSettledOrRuledOn`.
