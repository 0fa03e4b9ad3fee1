# With the board down, convictions counted as none

## Found by

Independent testing of the worker's commands.

## How it showed

`statement` printed the clean verdict about a cheated account, and saved a file that passed `verify`.

## Cause

With no board to ask, the command used an empty list.

## Fix

It was mended with the change that made a statement speak of one certified moment: a statement holds every conviction that its certificates count, or is not complete.

## Cost

None.

## Test

`OneMomentTest.convictionsThatCannotBeReadDoNotCountAsNone`.
