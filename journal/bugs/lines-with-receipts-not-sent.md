# `prove`, `pay` and `cancel` passed over lines that had receipts

## Found by

Independent testing of payout files, statements and the client.

## How it showed

A rejected payout was never proved, and `pay` advised a rerun that could do nothing.

## Cause

`ReceiptLines` went by the status.

## Fix

Every line with a receipt is sent, unless it is `unverified`. For unfinished lines with none, the summary points to the
file that they came from.

## Cost

None.

## Test

`PipelineTest.aLineWithAReceiptIsSentWhateverBecameOfItEarlier`,
`PipelineTest.copiedLinesDoNotAdviseARerunThatCanDoNothing`
