# One account number at two payee banks counted as one account

## Found by

Independent testing of statements and holds, on real processes.

## How it showed

Two workers had the number 0012345678, at different `payee_bank`s. 500.00 was clawed back from one on the strength of the other's pay, and each one's passbook opened the other's decisions.

## Cause

The rule for a `ref`, and the passbook, go by `account` alone.

## Fix

A `ref` to a bare account number needs the same `payee_bank`. A new decision with a `payee_bank` is refused unless its account says whose it is: an IBAN, a token, or `PAYEE_BANK/NUMBER`. Bank files already had such a rule.
Logged decisions are still paid and repeated, and can be held, released and clawed back. No passbook changes, so what two workers already share stays shared.

Two other ways were weighed.

- Putting `payee_bank` into the passbook would move every such worker's new decisions out of a statement that still called itself complete.
- Refusing only a number's second bank would need a record for each account that all lanes agree on, and a search of the old entries. That second worker would need the new spelling all the same.

## Cost

An engine that gives a `payee_bank` beside a bare number must drop it, or write it into the account. The second needs a bank that takes that spelling, a new form, and a new passbook for the worker. Bank files refuse `BIC/NUMBER`, as they have always refused a number at another bank than `payee_bic`.
An engine must give a hold, release or claw-back the `payee_bank` of the older decision that it names.

## Test

`PayeeBanksTest`, and the protocol's `SlipsTest`.
