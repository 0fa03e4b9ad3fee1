# A conviction could be dropped from a saved statement

## Found by

Independent testing of the worker's commands.

## How it showed

With its `offences` emptied, a file that said CHEATED verified as "Complete and verified".

## Cause

`verify` trusted the list of offences to be whole.

## Fix

It was mended with the change that made a statement speak of one certified moment: a statement holds every conviction that its certificates count, or is not complete. A file of 0.2.0 still opens, and is complete only if it lists as many convictions as its certificates count.

## Cost

Saved statements have format version 3.

## Test

`OneMomentTest.aLateSealOfTheAccountsWindowConcernsItAndCannotBeLeftOutOfTheFile`, and the mixes that drop convictions or use the older format.
