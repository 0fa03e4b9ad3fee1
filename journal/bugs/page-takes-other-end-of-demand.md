# The page took another case's proof for the end of a demand

## Found by

A comparison of the page with the Java client's checks of the board's replies.

## How it showed

By reading. A lying watch could end a demand with any conviction on the board, or with the right leaf under another reservation than the receipt's. Any sealed window made the page forget an open demand.

## Cause

The page checked no conviction against the demand, and checked an answer only after it had stopped following.

## Fix

Each reply is checked as it comes, so a false one sends the page to the next watch. A conviction must be of this demand or its receipt, and an answer must show the receipt's leaf under its own reservation.

## Cost

None.

## Test

`vectors.test.ts`: "a demand ends only in the proof of its own receipt, or in its own conviction".
