# A table paid the twin of a barred id

**Found by.** Independent testing of tables, on real processes.

**How it showed.** `010042` was cancelled before it had a decision, and the worker was paid by hand. A table with `10042` was then paid.

**Cause.** The look-up of twins gave only ids with slots.

**Fix.** It names barred ids too, and their twins are `id_conflict`.

**Cost.** The answer of `/v1/payouts/logged` may have `barred`.

**Test.** `CallersTest.aTablesLookUpNamesBarredIdsAndOnlyAPayerKeepsASpelling`.
