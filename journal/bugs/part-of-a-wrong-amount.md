# `returned --part X --of Y` took any Y

## Found by

Independent testing of the clients, on real processes.

## How it showed

`--part 500 --of 500` made a payment of 125.50 read `returned`, which invites paying all of it anew. `--part 20000 --of 30000` told
its worker that more had come back than was paid.

## Cause

The ledger knows no amounts, and the command passed on what was typed.

## Fix

The command opens the sealed decision as `reconcile` does, and refuses another amount.

## Cost

A part cannot be recorded while the log is out of reach. Without the bank's key, or for a decision of release 0.1.0, the command
says that it has not checked. The HTTP route still takes `paid_minor` as given, since a gateway may not have that bank's key.

## Test

`PayoutsTest` in `e2e`, in its test of a part that came back.
