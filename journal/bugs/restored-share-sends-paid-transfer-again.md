# A restored share sent a paid transfer again

## Found by

The project's own records admitted it, and independent testing reproduced it.

## How it showed

A snapshot of a file bank's directory was taken while a transfer waited for the next file. The file left and was settled. Once the
snapshot was put back, the transfer left again, under a new message id.

## Cause

Only the directory knew whether a waiting transfer had left, and the snapshot took that knowledge back too.

## Fix

The ledger now keeps, for each held attempt, the name of the one file that it may leave in (`Departing`). A gateway sets that name
by compare-and-set before it releases any file for the outbox. A joined file takes only the transfers that are still held and have
no name yet. The name goes when the attempt ends.

A name can be replaced only if the gateway that drafted that file has itself noted that it never left. Another gateway's
withdrawal is not enough, since a share that is restored to the middle of a join looks just like an abandoned one.

## What was not done, and why

Asking the ledger only whether the attempt is still held would pass the first case, but a transfer is held for hours after it has
left.

A restored `outbox` can still be sent again, since the transport reads it with no gateway in between. A gateway takes a file back if
the ledger has an outcome for one of its transfers that no report or ruling here accounts for (`OutboxCheck`). But the transport may
be quicker, and a file that is not settled yet looks like one that has never left. Such a file keeps its message id, which a bank's
check for repeats can catch.

## Cost

One ledger round for a file of its own, and two for a joined one. No file leaves while the ledger is down. A gateway that dies
between that round and the release leaves its parts to a person. The ledger has a new command, and stores about 30 bytes for each
transfer that is at its bank.

## Test

`LeavingTest.aRestoredShareSendsNothingAgainWhetherOrNotItIsSettled`, `aShareRestoredToTheMiddleOfAJoinSendsNothingAgain`, and
`FileBanksTest` in the ledger.
