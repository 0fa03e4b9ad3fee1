# Old tokens and freezes piled up until the lane halted

## Found by

A review of the code, and then the test for its fix.

## How it showed

It was not reached on real processes. The review expected a halt at 4 MiB of settings. That was a wrong guess, since three lower limits came
first.

## Cause

Ended tokens and lifted freezes are kept, and were always written whole.

- At 1 MiB, saving the archive's marker halted the node.
- At 1 MiB of freezes, the native signer threw, so no freeze could be sent.
- At 2 MiB of freezes, the ledger refused the request.
- At 4 MiB, the lane's command halted its leader.

## Fix

The marker has no limit of its own. An order to freeze is signed by its hash. Lanes and shards log only the settings that they lack, in
parts of 1 MiB. Only the last part tells a new group that it has them all.

Nodes still compare whole settings several times a second. So a new token or freeze gets 409 once its kind takes 4 MiB, and a plan may name
2,000 former stores. Revoking and lifting are never refused for room.

## Cost

A log could have about 30,000 tokens and 65,000 freezes in its life, until [old ones were forgotten](old-freezes-leave-no-room.md). Those are sums, and were not reached. On real processes 4,000 tokens were
made. Each took 20 ms at first and 350 ms at the end, when the cores were also far busier. The
log and the gateways must be upgraded together.

## Test

`CallersTest` and `LargeCommandsTest` in `log`, and `FreezesTest` in `gateway`, fail without the fix. The limits on tokens and stores have
no test of their own.
