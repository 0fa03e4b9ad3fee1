# A statement was complete without a sealed decision

## Found by

Independent testing of the worker's commands.

## How it showed

A crooked log gave ordinal 0 to the first decision of eight accounts. Four got a conviction. The others were told "Complete and verified: 0 entries".

## Cause

The archive indexed only well-formed leaves by tag, so a malformed one was in no census. Only a conviction could point to it, and a watch files four cases for each window.

## Fix

`Leaf.tagged` reads a malformed leaf that bears a tag as that account's, in its true slot and with ordinal 0. The archive indexes it with the misnumbered leaves, so the census counts and lists it. The command and the page take it on the proof of the leaf alone, and open its body only if the leaf commits to it. Counting would not be enough: a count that a watch cannot back loses to another watch's. `Leaf.wellFormed` is unchanged. A mirror indexes its failed windows again when it first starts.

## Cost

An upgraded watch reads its failed windows once more. One watch must have upgraded, since those of 0.2.0 still leave such a leaf out. The entry's outcome is `unknown`.

## Test

`WitnessedStatementTest.aMalformedLeafThatBearsTheTagIsListedWhateverAnotherWatchCounts` and `aMirrorWhoseIndexLacksMalformedLeavesIsIndexedAgain`; `crooked.test.ts`: "a first decision under the number 0".
