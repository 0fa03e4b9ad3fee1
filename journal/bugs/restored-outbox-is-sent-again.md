# A restored `outbox` is sent again (open)

## Found by

Reading, when [the rest of a restored share](restored-share-sends-paid-transfer-again.md) was mended.

## How it showed

A backup is taken while a file lies in `outbox`. The transport sends the file, the backup is put back, and the transport sends it
again, under the same message id.

## Cause

The transport reads the directory with no gateway in between.

## Fix

None is possible in the gateways. The transport acts only on what the directory holds. A restore makes that the same as at a moment
when the file had to be sent, so it is sent again, even with every gateway stopped. Only the transport or the bank can remember the
message id.

## What was weighed

A link in `outbox` to a file that is deleted once it has left: a restore of the share brings back both. A link to a gateway's own
disk: the transport's machine cannot follow it. A mark in the ledger once the file has gone: only a gateway can read that, and it
would race the transport, as `OutboxCheck` already does. Having the transport fetch each file from a gateway would close the gap,
but replaces the directory that every transport is built on. A named pipe in place of each file, fed by a gateway that
asks the ledger first: a pipe does not work between machines, and has no size for SFTP to send. Each of these changes what a transport
must do, and one that follows the manual would stop working.

## Cost

None.

## Test

`LeavingTest.aRestoredOutboxIsNotSentAgain`, which is expected to fail.
