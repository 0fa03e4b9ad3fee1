# A blocked payer had every payout rejected if they came slowly

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

An HTTP bank answered `AC06` to cash-outs that came 5 s apart. Each was rejected, and `status` named nothing.

## Cause

The count of payees in a row was dropped whenever no payment waited, and each was rejected before the next came.

## Fix

The count ends only after an execution, or after an hour without a refusal.

That still rejected the first two at each gateway, since nothing tells them from a blocked payee. So a blocked account is now the
payee's only once the bank has executed a later transfer of the same kind and currency from that gateway. If outcomes follow
`pending`, other gateways find them and know no currency, so any execution that is found 25 s later counts.

## Still open

Stripe's `resource_missing` keeps the older rule. A mistyped payee is an everyday refusal, which an engine needs promptly, and a key
of another account draws the very same answers. No rule can reject the one and hold the other, and waiting for a later payment
would leave each typing error at a quiet gateway to a person. The two rejections are true: no money moved.

An execution that another gateway sent may date from before the block. The first attempt did not count those. But after `pending`
any gateway's sweep finds the outcome, so in the test a blocked payee was then never rejected. The claim's age in the ledger would
date the sending; there was no time to pass it to the adapters. `BlockedAccountTest.norDoesAnotherGatewaysOldTransferThatSettlesLate`
is expected to fail.

## Cost

A payout to a blocked payee waits for another payment to go through the same gateway. At a quiet bank it stays `pending`, named in
`status`, until it is cancelled or reaches the age limit.

## Test

`WhoseFaultTest.payeesAreRefusedInARowHoweverSlowlyTheyComeUnlessOthersArePaid`, `aBlockedPayerHasNoneOfATrickleRejected` and
`aBlockedAccountIsThePayeesOnceAnotherIsPaidInItsCurrency`. `norHasAKeyOfAnotherStripeAccount` is expected to fail.
