# A bank line of the wrong direction or currency got a tick

## Found by

Independent testing of the worker's page.

## How it showed

`- 125,50 €`, `EUR-125.50` and `TRY 125.50` were ticked for a payment in euros, and `$125.50` for one in dinars.

## Cause

The reader dropped any sign or currency that it could not place. `$` stood for every code that ends in D, and `£` for every one in P.

## Fix

The page and the command take away the reference, dates, the amount, and the signs and currency that agree with the decision. A sign, bracket, currency, short word or neighbouring number that is left means "check by hand". Each symbol stands for a list of currencies. A currency that is spelt out, such as "dollars", was [noticed later](pasted-line-ticked-with-leftovers.md), if it follows the amount.

The command and the page have since stopped reading a line's text, so [no free text earns a tick](../pasted-lines.md), and this rule is gone.

## Cost

More lines are compared by eye, such as `ACME - 125.50`.

## Test

`BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown`, and "a pasted line's own text earns no tick…" in `pages.test.ts`.
