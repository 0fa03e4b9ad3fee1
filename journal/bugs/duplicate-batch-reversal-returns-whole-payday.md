# A duplicate batch that the bank took back was recorded as a payday of returns

## Found by

Independent testing of the clients and connectors.

## How it showed

One credit entry, marked `AM05` in its own text, held all the transfers. Each was recorded as returned.

## Cause

An entry's words come after its transfers, and never reached them.

## Fix

[A reversal never records](recalled-duplicate-recorded-as-return.md). The first of two passes also notes each entry that
speaks of a repeat or a fee, and none of its transfers records.

## Cost

A camt file is parsed twice.

## Test

`ReconciliationTest.whatABatchSaysOfItselfHoldsForEachOfItsReturns`
