# Free convictions hid the one about the account

## Found by

A reading of the project's journal, and then independent testing.

## How it showed

An operator with no bond left reported itself 15,000 times. `statement` stopped reading after 10 s, and still gave the clean verdict.

## Cause

A partial list of convictions was taken for the whole one.

## Fix

It was mended with the change that made a statement speak of one certified moment: a statement holds every conviction that its certificates count, or is not complete. The board has no index of convictions by tag, so such an operator can still keep statements from being complete. It cannot make one wrong.

## Cost

A statement is not complete if its convictions [cannot be read](free-convictions-outlast-a-statement.md).

## Test

`OneMomentTest.convictionsThatCannotBeReadDoNotCountAsNone`.
