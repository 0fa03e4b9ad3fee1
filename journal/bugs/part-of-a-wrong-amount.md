# `returned --part X --of Y` took any Y

## Found by

Independent testing of the clients, on real processes.

## How it showed

`--part 500 --of 500` made a payment of 125.50 read `returned`, which invites paying all of it anew. `--part 20000 --of 30000` told
its worker that more had come back than was paid.

## Cause

The ledger knows no amounts, and the command passed on what was typed.

## Fix

The gateway opens the sealed decision as `reconcile` does, and refuses another amount (`AmountCheck`). The first fix did that in the
command, which left the HTTP route unchecked.

## Cost

A part waits for its payment's seal, and cannot be recorded while the log is out of reach, or by a gateway without that bank's key.
The log has no key to a decision of release 0.1.0, so its amount is still taken as given.

## Test

`PartsTest`, and `PayoutsTest` in `e2e`, in its test of a part that came back.
