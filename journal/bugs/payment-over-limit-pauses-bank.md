# One payment over a limit kept its whole bank paused

## Found by

The project's own records admitted it.

## How it showed

A payment refused with `AM14` paused its bank. The documented steps sent it again, and so paused the bank again.

## Cause

The same code serves for a limit on the account, so every such refusal counted as the payer's fault.

## Fix

The records keep each payment's first refusal for a limit. A second one, under another attempt, leaves that payment in doubt and
pauses nothing. If the account is in fact still at its limit, the next payment's first refusal pauses the bank.

## Cost

The first refusal still pauses the bank.

## Test

`ReportsTest.aPaymentThatIsOverALimitAgainWaitsAlone`.
