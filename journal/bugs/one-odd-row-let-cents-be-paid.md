# One blank amount switched off the check for cents

**Found** by the tester of [that check](cents-under-amount-were-paid.md), on real processes. One row had a blank or negative amount. It was refused, and the other eight were paid a hundredfold. A sound table in yen was refused as counting cents.

**Cause.** The check ran only if every amount was a whole number, and did not ask whether the currency has cents.

**Fix.** Only a cell that shows decimals rules cents out, and currencies without them are not compared.

**Left as it is.** The same tester had three sound tables refused, each with a cell of two lines and just the commas of two rows. The file cannot tell those from a stray quotation mark, and the message names the line.

**Test.** `TableDoubtsTest.onlyDecimalsOrACurrencyWithoutThemRuleOutCents`.
