# `--record` took the payer's codes for the payee's

**Found by** independent testing of tables and statements.

**How it showed.** A credit with `AC02` or `RR01` was recorded as a return with no debit in sight.

**Cause.** Whole families of codes counted as lying with the payee.

**Fix.** The codes are listed one by one.

**Cost.** A person records a return with any other code.

**Test.** `DoubtfulLinesTest.onlyAReasonThatLiesWithThePayeeRecordsAReturn`
