# One gateway paid unsealed receipts to a bank that waits for the seal

## Found by

Reading the project's own records, and then independent testing on real processes.

## How it showed

One of two gateways lacked `wait_for_seal`, paid a receipt that was then sealed as a void, and `status` found no fault.

## Cause

Nothing compared the setting.

## Fix

It is part of a gateway's [enrolment](two-rails-share-a-mark-pay-twice.md). A bank waits while any gateway in the trust file last
said so, even one that is down, and `status` names those that lack it.

## Cost

A running gateway follows within a second for every ten gateways.

## Test

`EnrolmentsTest.aBankWaitsForTheSealWhileAnyListedGatewaySaysSo`.
