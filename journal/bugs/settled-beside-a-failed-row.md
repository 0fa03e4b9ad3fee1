# `--settle` ruled a payment paid beside its failure or pending return

**Found by** independent testing of tables and statements.

**How it showed.** A debit was followed by a failed row with the same reference, and the payment was settled as paid.

**Cause.** Pending and failed lines were dropped as they were read, in tables and camts.

**Fix.** `PassedRows` keeps a failure or a pending credit as a stray line. A pending debit stops `--record` until a later day's statement is read, since most are the first debit before it is booked. At first it counted only in its own run, and a second tester got a false return by reading an unrelated advice next.

**Cost.** A payment whose first try failed is left to a person too.

**Test.** `DoubtfulLinesTest.aFailureOrAPendingReturnStopsARuling`, `aPendingDebitBesideAReturnStopsIt`
