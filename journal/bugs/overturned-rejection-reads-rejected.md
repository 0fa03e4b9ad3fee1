# A payout that its bank had settled after all could still read `rejected`

## Found by

Reading, when late settlements were added. A test then showed it.

## How it showed

With the ledger out of reach, a look-up or a repeat gave the log's last `rejected` or `cancelled`, on which an engine pays anew.

## Cause

The log took both for final. But a file bank can settle what it had rejected, and the ledger hears of that first.

## Fix

Without the ledger the log vouches only for `paid`. The other endings read `unknown`, as `returned` already did.

## Cost

A true rejection or cancellation also reads `unknown` meanwhile. The feed keeps its event.

## Test

`FeedTest.withoutTheLedgerNoPayoutReadsUnpaidForGoodSinceItsBankMayHaveSettledIt`.
