# `--record` took a second try for the first debit, and recorded across a gap

**Found by** independent testing of the clients, on real processes.

**How it showed.** A statement had a return and the bank's second try, with no times. The statement with the first debit was unread, and the return was recorded. So was one whose reversal was on a statement that the same run named as a `gap`.

**Cause.** A reason such as `AC01` needed no unbroken statements, and a debit of the return's own day never counted as following it. Nothing looked for a gap after the return.

**Fix.** Such a debit counts as following, unless it is on the seal's day, times show the order, or the statements since the seal are unbroken. A known gap after the return stops it too.

**Cost.** Those returns are recorded once the lacking statement is read, or by hand if it never is.

**Tests.** `DoubtfulLinesTest.aDebitOnTheReturnsDayMayBeASecondTry` and `aGapAfterAReturnStopsItUntilItIsFilled` fail without the fix.
