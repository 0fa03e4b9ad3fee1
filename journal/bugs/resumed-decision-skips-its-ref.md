# A decision that was resumed skipped the check of its `ref`

## Found by

Independent testing of limits and holds, on real processes.

## How it showed

A reissue came by `/v1/decisions`, and waited over a limit. The return that it rested on was undone, and a person resumed it. A repeat got the whole receipt, and the wage was paid twice.

## Cause

The door took any decision that was logged for its receipt to have had that receipt already. One over a limit never had. Look-ups and lists made the same mistake.

## Fix

Such a decision is judged when it is first to get its whole receipt (`FirstReceipts`), and is cancelled if it can never go. Its lane keeps that the receipt was given, so later repeats get the same bytes.
Until then a look-up gives only the public part. A check at the resume would not do, since the `ref` can change between that and the repeat.

## Cost

One more question to the lane for a repeat of an unsent follower, and one new kind of stored command. A receipt that 0.3.0 gave after a resume is judged once more if it is asked for again while unpaid.

## Test

`FirstReceiptsTest`.
The tests on a simulated log failed before the fix, and the runs on real processes showed no bug after it.
