# Claw-backs took five times their payment, or took from another account

## Found by

Independent testing of holds and of the payment core, on real processes.

## How it showed

Claw-backs that each named the one before took 500.00 for a payment of 100.00. At a bank whose accounts keep their case, a hold was released to an account that differed in one letter's case.
By reading, any number of holds could name one payment, and each be clawed back.

## Cause

The rule checked the named kind only for a release, compared accounts without their case, and counted a decision only against the one that it named.

## Fix

Each kind may name only what the manual lists. Accounts are compared as the bank's form spells them. A claw-back reserves its amount at every payment or release above it (`Chain`), nearest first, so that two rivals cannot each get one of two parts.
A hold may not exceed its payment.

Letting a hold reserve its amount was the other choice. It would refuse a claw-back beside a hold, which the manual allows, and a hold's part would have to follow the outcome of each release.
Holds are [bounded together](holds-exceed-their-payment-together.md) in another way.

## Cost

A claw-back takes one more look-up and one more round of Raft for each step up. A hold with a `ref` takes one round, and one of its payment's 1,000 places.

## Test

`ChangedOutcomesTest`, `RefRuleTest` and `RefModelTest`.
The tests on a simulated log failed before the fix, and the runs on real processes showed no bug after it.
