# A mistyped IBAN got a passbook, and a complete statement of nothing

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The verdict was "Complete and verified: 0 entries". Nor did it say that it covers one bank.

**Cause.** `passbook` checked less than the log does.

**Fix.** It puts the account through the log's own checks. The verdict says that it covers one account at one bank. See [One certified moment](../one-certified-moment.md).

**Test.** `StatementOutcomesTest.anAccountThatTheLogRefusesGetsNoPassbook` and `onlyWhatTheBankPaidAndKeptIsTotalledAsPaid`.
