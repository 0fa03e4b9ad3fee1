# A late copy of a settled file made its payout `returned`

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The bank rejected the second copy for its date, with `DT01`.

**Cause.** The adapter took that rejection after a settlement for a return.

**Fix.** A rejection that a copy could draw undoes no settlement. See [Whose fault a refusal is](../whose-fault.md#files).

**Test.** `FileExchangeTest.aRejectionThatACopyCouldDrawUndoesNoSettlement`.
