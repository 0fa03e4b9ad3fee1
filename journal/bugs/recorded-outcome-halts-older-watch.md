# One worker's statement halted every older watch

## Found by

Independent testing of the operator's tools, on real processes.

## How it showed

The ledger was upgraded before the watches. A statement with a `recorded` hold halted each of them.

## Cause

`ledger.reports` gained a value that older watches cannot decode.

## Fix

On the two older calls, a watch gets `unknown` for every outcome that was added after `returned`. A watch of this release that hears
`unknown` asks again by `ledger.fullReports`.

The new call does not come first, since a watch may be upgraded before the ledger, and an unknown call takes 1.5 s to fail. By reading,
nothing else that the ledger tells a watch has gained a value.

## Cost

A statement with such an outcome takes one more call. A watch of 0.3.0 gives `unknown` in place of `recorded` until it is upgraded.

## Test

`RecordedTest` fails without the fix. The script that showed the bug now passes.
