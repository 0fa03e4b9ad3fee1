# The later of two lines with one id was paid if the earlier had timed out

## Found by

Independent testing of payout files, statements and the client.

## How it showed

The log was paused for the first line. The second, for another amount, was paid, and the rerun refused the first.

## Cause

`Pipeline` forgot an id once its chunk had ended, however it ended.

## Fix

`UnsettledLines` remembers what is not final. A later line with that id and other content, or whose `ref` names it, gets
`retry` unsent. Two lines that conflict never share a chunk, since its items can be retried apart.

## Cost

16 bytes for each unsettled line, and a round trip for each conflict within 500 lines.

## Test

`PipelineTest.noLineOvertakesAnEarlierOneThatTimedOut`
