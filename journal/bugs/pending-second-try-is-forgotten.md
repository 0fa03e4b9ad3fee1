# `--record` recorded a return while the bank's second try was pending

**Found by** independent testing of the clients, on real processes.

**How it showed.** The worker had the money, and the payout read `returned`. The pending debit was in an evening's camt.052, or alone in a camt.054, or had no reference, or another account's statement was read next.

**Cause.** A pending debit was kept only by its reference and its file's days, and any account's statement ended it. One in an advice ended with that same day's statement.

**Fix.** `PendingDebits` keeps it by its own day too, and by its payee or amount if its reference is absent or may be cut. Only statements of a later weekday end it, of its own account and the return's.

**A fix that failed.** The first went by the return's account alone, ignored a value date, and let Saturday's empty statement end it. The same tester showed those.

**Cost.** A return that is booked on the day on which its debit was advised as pending is recorded a statement later. One row of the test expected that at once. Nothing tells it from a second try, so it now expects nothing, and a new row expects the return after the next statement.

**Test.** `DoubtfulLinesTest.aPendingDebitBesideAReturnStopsIt`. Twelve rows fail without the fix. The older row in `aFailureOrAPendingReturnStopsARuling` was seen to fail once no pending debit was remembered.
