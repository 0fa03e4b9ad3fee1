# A report that could not be read was on no list

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A bank refused a file in a zipped report. The payouts read `at_bank`, `status` exited 0, and no metric moved.

## Cause

What stayed in `inbox` got one line in a gateway's log.

## Fix

Whatever two collections in a row cannot take in is named in `status`, counted by a gauge and alerted on. That covers any cause. Unpacking archives would have covered one.

## Cost

A transport must keep its own files and folders out of `inbox`, or begin their names with a dot.

## Test

`PayeesCodesTest.whatLiesUnreadInTheInboxIsNamedUntilItIsGone`.
