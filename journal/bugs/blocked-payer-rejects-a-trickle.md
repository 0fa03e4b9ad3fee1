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
payee's only once the bank has executed a later transfer of the same kind and currency from that gateway.

After `pending`, other gateways find the outcomes, so at first any execution that was found 25 s later counted. But that may date
from before the block, or be in another currency. Now only a gateway's own transfers count, and it
[follows them up](blocked-payees-never-end-after-pending.md).

Stripe's `resource_missing` is an everyday refusal of a mistyped payee, and also what a key of another account draws. Waiting for a
later payment would leave each typing error in a day's one file to a person. But any payment, however early, shows that the account
is the right one. So that code is believed once the gateway has seen an execution by its present rail, which at Stripe is the account.

## Cost

A payout to a blocked payee waits for another payment to go through the same gateway. So does one to a mistyped Stripe payee, if
that gateway has seen none paid since it started. At a quiet bank it stays `pending`, named in `status`, until it is cancelled or
reaches the age limit.

## Test

`WhoseFaultTest.payeesAreRefusedInARowHoweverSlowlyTheyComeUnlessOthersArePaid`, `aBlockedPayerHasNoneOfATrickleRejected`,
`aBlockedAccountIsThePayeesOnceAnotherIsPaidInItsCurrency`, `butNotBecauseAnotherCurrencyIsPaid` and
`norHasAKeyOfAnotherStripeAccount`; `BlockedAccountTest.norDoesAnotherGatewaysOldTransferThatSettlesLate`. The three tests that
expect an unknown payee to be rejected now pay somebody first.

Release 0.5.0 replaced this rule and its tests: see [what a bank means](../what-a-bank-means.md).
