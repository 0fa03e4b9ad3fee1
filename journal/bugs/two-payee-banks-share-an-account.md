# One account number at two payee banks counted as one account

## Found by

Independent testing of statements and holds, on real processes.

## How it showed

Two workers had the number 0012345678, at different `payee_bank`s. 500.00 was clawed back from one on the strength of the other's pay, and each one's passbook opened the other's decisions.

## Cause

The rule for a `ref`, and the passbook, go by `account` alone.

## Fix

A `ref` to a bare account number now needs the same `payee_bank`. **The passbook is still shared.** Two ways to part it were weighed, and neither was built.

- Putting `payee_bank` into the passbook would move every such worker's new decisions out of a statement that still called itself complete.
- Refusing `payee_bank` beside a bare number would stop payouts that the manual allows, and a number with a BIC has no other spelling.

## Cost

An engine must give a hold, release or claw-back the `payee_bank` of the decision that it names, if the account is a bare number.

## Test

`PayeeBanksTest`. Its test of the passbook is expected to fail.
