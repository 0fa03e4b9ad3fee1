# A pasted bank line with its sign in words got a tick

## Found by

Independent testing of the clients and the bank connectors.

## How it showed

"minus 125.50 EUR" and "Sent to Acme" beside a payment's reference passed as money received.

## Cause

Free words beside an amount were all allowed, since most lines have a payer's name.

## Fix

An amount with no sign is checked by hand if a word stands where the sign would, or if its rows have a word in small letters, which is no name. A sign or a known word
for the right direction beside the amount lifts the doubt, and such a word elsewhere lifts that of small letters. A few words [are doubted anywhere](direction-word-beside-amount-gets-tick.md). The command (`UnreadDirection`) and the page have the same rule.

That left a gap: "ENVIADO A ACME" away from the amount has the form of "ACME PAYROLL LTD", and the log does not hold the payer's name. Only a vocabulary
tells them apart. Doubting both would fail the ordinary line of every bank that prints credits with no sign. "Dollars +125.50" passes for the same reason, as it has the form of "Acme +125.50".

The command and the page have since stopped reading a line's text, so [no free text earns a tick](../pasted-lines.md), and this rule is gone.

## Cost

More lines with no sign are compared by eye, such as "Payment from Acme" or "ACME 125.50" with one space between.

## Test

`BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown`, and "a pasted line's own text earns no tick…" in `pages.test.ts`.
