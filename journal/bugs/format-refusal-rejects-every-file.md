# A file that was refused for its form rejected every payout

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A bank refused each file whole with `FF01`. Every payout was `rejected` for good, the next file left in the same form, and `status` said nothing.

## Cause

Whole families of codes counted as the payment's own fault, even when they were given for a file.

## Fix

[Only the payee's codes reject](../whose-fault.md#only-the-payees-codes-reject). Any other known code for a whole file pauses the bank. `MS03`, `ED05`, `AB05`, `AB08` and `DS24` reject one transfer among accepted ones.

## Cost

A person must free the transfers of a refused file. Tests and scripts that used `FF01` as their plain rejection now use `AC04` by name, or expect the pause. `ReportsTest` still shows that each report is filed with its own file.

## Test

`PayeesCodesTest`, and `WhoseFaultTest.aFaultOfThePayerRejectsNothingIsNamedAndIsPaidOnceMended`.
