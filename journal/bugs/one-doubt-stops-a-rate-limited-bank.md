# One doubt stopped a bank with a low rate limit

## Found by

Independent testing of the bank connectors.

## How it showed

Sweeps asked about it with every turn, and no later payment was claimed.

## Cause

Enquiries go first, and book their turns further ahead than transfers may.

## Fix

They get half of the turns at most, as at a bank with keys.

## Cost

Doubts settle more slowly at the limit.

## Test

`EnquiriesTest.oneLastingDoubtLeavesTurnsForOtherPayments`.
