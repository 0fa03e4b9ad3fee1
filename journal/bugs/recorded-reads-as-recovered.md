# A claw-back that moved no money read as recovered

## Found by

Independent testing of restores, and of a record of clients' requests, on real processes.

## How it showed

`GET /v1/payments/LANE/SLOT` said only `executed` of a recorded claw-back. After a shard's rollback, a person ruled one `executed`, as the manual said, and it then read `paid` everywhere.
The project's own records also admitted that gateways with different `kinds` could give one receipt different outcomes.

## Cause

The ledger knows `recorded` only by the bank on a claim, which a rollback loses. The payment's state had no field for it, and nothing compared `kinds`.

## Fix

The state has `outcome`. Before a gateway takes the ruling `executed` on a forgotten slot, it opens the sealed decision, and has the ledger record it if its bank would not have been sent it.
A separate ruling would have left the old mistake open. The kinds are now part of the setup that a shard compares among the gateways on one rail, and recording waits for that too.

## Cost

Such a ruling needs the log and the bank's key, unless it overrules the bank. It goes by the gateway's present `kinds`.
A bank's payments wait while its gateways are restarted with new `kinds`.

## Test

`RecordedTest` and `LostReturnsTest`.
The runs on real processes showed no bug after the fix.
