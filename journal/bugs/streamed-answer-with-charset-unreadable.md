# A bank's streamed answer was unreadable if it named a charset

## Found by

Reading the code, during independent testing of the bank connectors.

## How it showed

In a unit test only: every transfer of the answer counted as unknown.

## Cause

The content type was compared whole.

## Fix

Only its media type is.

## Cost

None.

## Test

`HttpBankTest.aStreamThatEndsEarlyLeavesOnlyTheRestUnknown`.
