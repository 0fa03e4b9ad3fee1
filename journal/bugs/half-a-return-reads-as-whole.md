# Half a return read as a whole one

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A bank with keys listed 50.00 back of a payment of 100.00, and gave 50.00 as `paid_minor` too. The payout read `returned`, and a replacement of 100.00 was paid.

## Cause

The ledger knows no amounts, and takes parts that reach `paid_minor` for the whole. [An earlier fix](part-of-a-wrong-amount.md) checked that number on the HTTP route alone.
By reading, a look-up that said `returned` beside a `returned_minor` counted as a whole return too.

## Fix

Every adapter's parts now pass the same check (`CheckedParts`). One with another amount is not recorded, since it may be in another currency or about another transfer.
`status` names it until somebody records what came back. A look-up that gives amounts counts only as an execution.

## Cost

A bank's part waits while the log cannot be reached. A wrong `paid_minor` that an earlier release stored stays until `tallyway returned --undo`.

## Test

`PartsTest` and `HttpReturnsTest`, which each failed with the check taken out. On real processes the payout then stayed `paid`, and its replacement was refused.
