# After a rollback, a payment that had come back read `paid`, and was clawed back

## Found by

Independent testing of backups and restores, on real processes.

## How it showed

A shard's rollback lost a payment and its return, which the log had not yet read. The look-up said `paid`, and the bank executed a claw-back of it.

## Cause

The ledger calls its own executed payments `unknown` while returns may be lost. It has a lost payment as `in_doubt`, and the log then went by its book.

## Fix

Before the log says `paid` against the ledger's `in_doubt`, it asks for the list of returns, which is refused while any may be lost. Without that list it says `unknown`.
A new field in each report would have changed a format that older watches read.

## Cost

One more call for such a look-up. A loss in any shard counts.

## Test

`ChangedOutcomesTest`.
