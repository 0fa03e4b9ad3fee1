# A stop with a slip succeeded, and stopped nobody

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** Stops of `W-48211`, of `w-48211` with a space, of a mistyped IBAN in small letters, of a masked IBAN and of an account without its routing number all got 200. Each payout was paid.

**Cause.** Workers were compared exactly, and accounts were checked against no bank's form.

**Fix.** A worker is matched by the bare form that ids use, less leading zeros. An account must fit some bank's form, and also matches a part of a longer one. Refusing alone would not do, since a bare number may fit another bank's form.

**Cost.** Two workers whose names differ only in case are stopped together. Stop the account to part them.

**Test.** `StopsTest.aWorkerIsStoppedAsPeoplePasteTheName`, `anAccountIsStoppedByItsNumberWithoutItsBanksCode` and `anOrderThatCouldStopNobodyIsRefused`.
