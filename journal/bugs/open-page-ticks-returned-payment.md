# An open page ticked a payment that had come back

## Found by

Independent testing of the worker's page.

## How it showed

Ten minutes after loading, the page was still green, and ticked the line of a payment that was returned meanwhile.

## Cause

Age was judged only when the verdict was drawn, and pasted lines never asked about it.

## Fix

The page judges its age every 5 s, when it is shown again or printed, and at each paste. It counts from the certificate and from the time of opening, in case the device's clock is behind. A tick at first showed while the statement was fetched again, [which was not enough](receipt-green-after-return.md). It now waits for the outcome, and lasts 5 minutes.

## Cost

A paste fetches its outcomes again. A saved statement gives no ticks.

## Test

`pages.test.ts`: "an open page ticks no line of a payment that has come back"; `pasted.test.ts`.
