# A repeated payout outwaited `wait_ms`

## Found by

Independent testing of the payment path.

## How it showed

With the ledger silent, a list with one repeat took 3 s although `wait_ms` was 0.

## Cause

The look-up waited for the ledger as long as any does.

## Fix

With under 3 s left, the leader waits half a second for the ledger, and then gives the book's word.

## Not taken

Giving the whole look-up a deadline was considered. A long list of repeats on a busy log would then never get its results.

## Cost

A new call between log nodes.

## Test

`FeedTest.withoutTheLedgerNoPayoutReadsReturnedSinceThatMayHaveBeenUndone`, in its last line.
