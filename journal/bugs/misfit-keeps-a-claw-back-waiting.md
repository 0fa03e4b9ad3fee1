# A claw-back that fitted waited behind one that could never go

**Found by** a lead from the fixes of reservations, which a test confirmed.

**How it showed.** A claw-back of 80 waited in an unapproved batch, and 30 of its wage of 100 came back. A claw-back of 40 then got `retry` until the batch ended.

**Cause.** A part waits until an earlier one that no longer fits has ended. Only the backlog cancelled those, and it never sees what is unapproved, over a limit, frozen or stopped.

**Fix.** The attempt that finds such a rival in its way cancels it at the ledger. Taking away only its part would be unsafe, since it may be on its way under an earlier verdict.
A `pay` is never cancelled by the log, so a decision behind one still waits for a person.

**Cost.** A row of an open batch can be cancelled before the approval.

**Test.** `ChangedOutcomesTest.aClawBackThatFitsDoesNotWaitForAnUnapprovedOneThatNoLongerDoes` fails without the fix.
