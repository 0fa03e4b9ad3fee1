# A pasted line got a tick with "Sent" in the field before its amount

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

`Sent: 125.50`, `;Minus;125,50;`, `125.50 EUR not received` and `Credit transfer to Acme` passed as money received. `Paid in 125.50` was doubted.

## Cause

[The rule](spelt-out-sign-gets-tick.md) saw only a word one space before the amount. Any word for the right direction lifted the doubt, even the initial in `C Smith`.

## Fix

An amount with no sign is doubted for "sent", "spent", "minus", "to" or "not" in its rows, and a claw-back for "plus" or "not". An initial is no word. "Paid in" is read as one mark. The command and the page have the same rule.

The command and the page have since stopped reading a line's text, so [no free text earns a tick](../pasted-lines.md), and this rule is gone.

## Cost

A line with no sign such as "Transfer to your account" is compared by eye.

## Test

`BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown`, and "a pasted line's own text earns no tick…" in `pages.test.ts`.
