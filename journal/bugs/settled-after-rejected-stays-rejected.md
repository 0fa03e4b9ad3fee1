# The engine was told `rejected` after the bank had settled

## Found by

Independent testing of the bank connectors.

## How it showed

A file bank rejected a transfer and then reported it settled. The payout still read `rejected` and not spendable, which invites
paying anew.

## Cause

A contradiction only wrote a note. Nothing could change a rejection in the ledger, and the log never asked again about a final
outcome.

## Fix

A clear settlement of an attempt that was rejected or freed is kept in the directory until the ledger has taken it. A new ledger
command makes the slot executed, and lists that among the changes to returns, which the log already follows and turns into an
event. A later attempt that still waits is then not sent. The command waits while the attempt itself is held, so reports that
contradict each other before any outcome still leave the payment in doubt.

## Cost

`paid` can follow `rejected`, or `cancelled` after a ruling. The ledger has a new command.

## Test

`ReportsTest.theLedgerHearsOfAClearSettlementThatFollowsARejection`,
`FileBanksTest.whatItsBankPaysAfterAllReadsExecutedAndIsListedOnce`,
`BookTest.aRejectedPayoutThatItsBankPaidAfterAllIsPaidWithAnEvent`.
