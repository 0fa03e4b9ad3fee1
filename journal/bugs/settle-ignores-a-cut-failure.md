# `--settle` ruled a payment paid beside a failure with a cut reference

**Found by** independent testing of the clients, on real processes.

**How it showed.** A debit was settled beside a failed row or a pending return for its account and amount, whose reference was cut or absent.

**Cause.** `PassedRows` took a reference with no hand-over for another bank's, and kept only the credits among rows with none.

**Fix.** Each such row is a stray line under its account, or with none its amount.

**Cost.** A failed row leaves that payee's other unsettled payments to a person too.

**Test.** Four rows of `DoubtfulLinesTest.aFailureOrAPendingReturnStopsARuling` fail without the fix.
