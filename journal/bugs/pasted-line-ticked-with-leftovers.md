# Wrong bank lines still passed, and most got the page's tick

**Found by** independent testing of payout files, bank statements and the worker's tools.

**How it showed.** `statement --reference` passed one credit for two references, a minus beside an invisible direction mark, `△125.50`, `100 CR 125.50 CR` and `125.50 dollars`.

**Cause.** [The earlier fix](pasted-line-passes-unchecked.md) meant to doubt whatever is left around an amount, but it listed the signs that count. It looked for a whole number only in the next field. The command did not normalise text as the page does.

**Fix.** Any symbol beside the amount is a doubt, and so is any bare whole number on its row, which takes in a second reference. So is the word after an amount that has no currency. The command normalises as the page does.

**Cost.** A true line with an invoice or trip number on the amount's row is now to be compared by eye. A currency of three or more letters that is spelt out before the amount was still not noticed, since a payer's name stands there too. That was [a known issue](spelt-out-sign-gets-tick.md), unless the amount has no sign.

The command and the page have since stopped reading a line's text, so [no free text earns a tick](../pasted-lines.md), and this rule is gone.

**Test.** `BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown`, and "a pasted line's own text earns no tick…" in `pages.test.ts`.
