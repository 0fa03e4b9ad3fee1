# `reconcile` passed a payment that was debited again on the next statement

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** Each statement matched by itself.

**Cause.** `reconcile` remembers no statement, and matched a debit whenever it had been sealed.

**Fix.** A debit from another period is the finding `other_period`, with exit 3. See [The entry on reconciling](../reconciling.md#only-an-amount-that-came-in-changes-the-ledger).

**Test.** `ReconciliationTest.aDebitBelongsToOnePeriodAndItsReturnToAny`.

**Since.** With [memory](../statement-memory.md), it is `repeated`. See `StatementMemoryTest.aRepeatOnALaterStatementIsFoundInEitherOrder`.
