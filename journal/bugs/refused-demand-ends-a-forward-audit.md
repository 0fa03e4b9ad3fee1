# One refused demand ended a forward audit

**Found by** independent testing of the forward audit.

**How it showed.** Two watches were restarted while their first demand for a false seal was open. Neither asked for that seal again, and the bond stood. The operator could cause the same by reusing a lost ordinal just before.

**Cause.** An account may have one demand open that names a seal. On a refusal the search fell back on the newest seal, and waited for the audit to reach it. A forward audit stands still while it searches. A refused demand for the first use of an ordinal was taken for a verdict, and dropped. The tests' paper board lacked that rule.

**Fix.** A forward audit's search repeats the very same demand until the board takes it. Demands for first uses waited in a queue, until [a count could prove a reuse](reuse-of-a-withheld-ordinal.md). The paper board has the rule.

**Cost.** A search may begin a deadline and a quarter late.

**Tests.** `StarvedWatchTest.aSearchGoesOnAfterARestartWithItsFirstDemandOpen`, `manyReusesBuyAFalseCountNoTimeThoughTheWatchRestarts` and `aReuseIsPursuedThoughAnothersDemandIsOpen`.
