# Waiting holds delayed a bank's ordinary payouts

## Found by

Independent testing of the payment path.

## How it showed

While no watch vouched, 20 wages waited behind 10,000 holds.

## Cause

The backlog rested after each lot that awaited its audit, as if the bank were full.

## Fix

That now rests it only at the end of a round.

## Cost

Waiting holds are presented more often.

## Test

`BackedUpBankTest.payoutsThatAwaitTheirAuditDoNotKeepTheBacklogFromThoseBehindThem`.
