# A gateway whose machine had slept could send after a ruling

## Found by

Reading the project's own records.

## How it showed

In simulated time only. A transfer still left after the calendar had moved on by a minute, by when a person may have freed it.

## Cause

A grant's age went by the monotonic clock, which stands still while a machine sleeps.

## Fix

`ClockReading` gives the larger of what the two clocks have counted, for the grant and for the last check before a transfer is
written.

That missed a freeze between the last check and the write, and one that neither clock counts. So at a bank with neither fences nor lasting keys, a ruling now
[waits until the claim's sender has disowned it](../sending-through-the-ledger.md#rulings).

## Cost

A clock that is stepped forward gives up the grants in hand, which are claimed again. A ruling on a claim whose gateway is gone needs `--gone-gateway`.

## Test

`FaultsTest.aGrantIsNotUsedAfterItsMachineHasSlept`, `KeysTest.aFirstTransferDoesNotLeaveAfterItsMachineHasSlept`.
For a freeze after the last check, `FaultsTest.aGatewayThatFreezesAsItSendsPaysNothingAfterARuling` and the two after it.
