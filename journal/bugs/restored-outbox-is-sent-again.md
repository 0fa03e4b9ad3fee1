# A restored `outbox` was sent again

## Found by

Reading, when [the rest of a restored share](restored-share-sends-paid-transfer-again.md) was mended.

## How it showed

A backup is taken while a file lies in `outbox`. The transport sends the file, the backup is put back, and the transport sends it
again, under the same message id.

## Cause

The transport reads the directory with no gateway in between.

## Fix

Files now wait in `ready`, and [the transport fetches each through a gateway](../sending-through-the-ledger.md#files), once the ledger has recorded that. A plain `outbox` needs a declaration that the bank refuses a repeated message id.

No fix is possible with a plain folder. The transport acts only on what the directory holds. A restore makes that the same as at a moment
when the file had to be sent, so it is sent again, even with every gateway stopped. Only the transport or the bank can remember the
message id.

## What was weighed at first

A link in `outbox` to a file that is deleted once it has left: a restore of the share brings back both. A link to a gateway's own
disk: the transport's machine cannot follow it. A mark in the ledger once the file has gone: only a gateway can read that, and it
would race the transport, as `OutboxCheck` already does. Having the transport fetch each file from a gateway would close the gap,
but replaces the directory that every transport is built on. A named pipe in place of each file, fed by a gateway that
asks the ledger first: a pipe does not work between machines, and has no size for SFTP to send. Each of these changes what a transport
must do, and one that follows the manual would stop working.

## Cost

Every transport changes, or its bank is declared. Two ledger rounds for each file.

## Test

`LeavingTest.aRestoredOutboxIsNotSentAgain`, `FetchingTest`, and `PayrollTest` on real processes.
