# A claw-back could follow a returned payment while the ledger was silent

## Found by

Independent testing of the core saw `paid` after an acknowledged return. A test then showed what follows from it.

## How it showed

A return was recorded, and its shard fell silent before the log had heard. A claw-back that named the payment got its receipt, or
was sent.

## Cause

The rule for a `ref` took the log's own `paid` when the ledger gave no word.

## Fix

The rule asks in a way that needs the ledger's word.

## Cost

Followers wait while their `ref`'s shard is out of reach. Look-ups [now need that word too](returned-payment-reads-paid-in-outage.md).

## Test

`FollowingRefsTest.noClawBackFollowsAPaymentThatTheLedgerMayHaveAsReturned`.
