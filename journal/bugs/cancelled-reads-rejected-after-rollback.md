# After a rollback, a cancelled payout read `rejected` in look-ups alone

**Found by** independent testing of restores, on real processes.

**How it showed.** A rollback lost a cancellation, and a person ruled the payout `rejected`, as the manual says. Look-ups then said so, dated at the moment of asking. The feed and the batch said `cancelled`.

**Cause.** The book keeps the first ending of an unpaid payout, and a look-up preferred the ledger's.

**Fix.** `OutcomeRule.toTell` keeps the first of those two endings as well.

**Cost.** A gateway still gives the ruling.

**Test.** `CancelledDoubtsTest.aCancelledPayoutThatIsRuledRejectedAfterARollbackReadsAsBefore` fails without the fix.
