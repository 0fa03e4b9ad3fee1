# A day with only unbacked debits was forgotten

**Found by** independent testing of `reconcile`. A statement's only reference was one that no gateway had sent. That run exited 1, and the next exited 0.

**Cause.** A file that named no payment of this bank was taken for another bank's, and left no trace.

**Fix.** It is another bank's only if it names a payment that was executed elsewhere, and its own account has shown no payment here. The test of that rule used a payment that no bank had made, and now uses one that another has.

**Cost.** None.

**Test.** `LastingFindingsTest.aDayWithOnlyUnbackedDebitsIsRemembered` failed without the fix.
