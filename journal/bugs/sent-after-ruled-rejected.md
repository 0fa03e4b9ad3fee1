# A transfer left after it was ruled rejected

## Found by

Independent testing of the bank connectors.

## How it showed

A payout read `at_bank` while it only waited for the next file. A person ruled it rejected, it was issued anew, and the next file
held both.

## Cause

The ruling was taken whatever the directory held. An earlier change had made such a ruling need `--overrule-bank`, which ended the
case as first reported. That option still let the ruling through.

## Fix

A rail now has the last say on a ruling (`Bank.admit`, `Rulings`). It declines while the transfer is a released draft, in
`waiting` or in `outbox`, looking in that order, and while the directory cannot be read. Files whose records are lost are searched
by their text. `executed` is declined for a transfer that still waits, too, since an ended attempt is no longer sent. A file that
has gone, and of which the bank has said nothing, can again be ruled rejected without that option. See also
[restored-share-sends-paid-transfer-again](restored-share-sends-paid-transfer-again.md).

## Cost

A person must wait for the file to go, or delete a stuck one, before ruling.

## Test

`LeavingTest.noRulingRejectsATransferUntilTheTransportHasTakenIt`,
`DoubtsTest.aRailThatStillHasTheTransferStopsEvenARulingThatOverrulesItsBank`.
