# A restart of a gateway revived a return that was undone

## Found by

Independent testing of the clients and connectors.

## How it showed

The feed gave `paid, returned, paid, returned`, with no new word from the bank.

## Cause

A gateway lists a bank's returns from the start, and the ledger could not tell an old word from a new one.

## Fix

The ledger keeps what the bank has said, through an undo, and ignores repeats of it. A larger part, or a person's word, still
counts.

## Cost

If that money later does come back, a person must record it. An undo made under 0.2.0 left no trace, so the bank's word counts
once more.

## Test

`ReturnsTest.aBanksWordThatAPersonTookBackCountsNoMoreButANewOneDoes`.
