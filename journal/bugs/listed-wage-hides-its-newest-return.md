# A listed wage was clawed back beyond what the worker had kept

**Found by** a lead from independent testing of holds, which a test confirmed.

**How it showed.** A wage of 100 was listed for a person, and 70 of it came back. A claw-back of 40 that followed at once was executed.

**Cause.** A listed decision's answer took all its remarks from the book, which lags the ledger.

**Fix.** Only the reason comes from the book.

**Cost.** None.

**Test.** `ChangedOutcomesTest.aListedWagesNewestReturnBoundsItsClawBacks` fails without the fix.
