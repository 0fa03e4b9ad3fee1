# A return that was undone under 0.2.0 stayed in the book

## Found by

Independent testing of the operator's tools.

## How it showed

After the upgrade the feed ended with `returned` for good.

## Cause

0.2.0 told the book of no undo, and the ledger has no change to list for one.

## Fix

`OldReturns` has the leader compare the book's returns with the ledger once. A correction is entered under the cursor at which the
book was read, so it cannot cross a newer change.

## Cost

Each replica reads through its book once, in the background, when it first leads.

## Test

`FeedTest.anUndoThatTheLedgerListsNoChangeForIsFoundAndGetsItsEvent`.
