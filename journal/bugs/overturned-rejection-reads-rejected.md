# A payout that its bank had settled after all could still read `rejected`

## Found by

Reading, when late settlements were added. A test then showed it.

## How it showed

With the ledger out of reach, a look-up or a repeat gave the log's last `rejected` or `cancelled`, on which an engine pays anew.

## Cause

The log took both for final. But a file bank can settle what it had rejected, and the ledger hears of that first.

## Fix

Without the ledger the log vouches only for `paid`. The other endings read `unknown`, as `returned` already did.

That also hid the log's ending when the ledger said `in_doubt`, as it does once a rollback has lost a cancellation. Nobody presents such a
payout again, so it stayed in doubt and in no list. The simulator found that with seed 60. In that one case the log's ending now stands.
The ledger takes a late settlement for a barred slot, and its `paid` still comes first.

## Cost

A true rejection or cancellation also reads `unknown` meanwhile. The feed keeps its event.

## Test

`FeedTest.withoutTheLedgerNoPayoutReadsUnpaidForGoodSinceItsBankMayHaveSettledIt` and `anEndingThatTheLedgerHasForgottenStandsUntilItSaysPaid`.
